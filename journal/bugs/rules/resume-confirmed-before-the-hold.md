# `rules resume` was confirmed before the hold that it was to end

**Found by** one failure of `test_a_wholly_new_set_of_nodes_runs_no_key_twice` in CI, whose output was not kept. It passed 19 more runs, most under load.

**Cause.** A store that replaces another goes on hold when sites report rules that it lacks. In one log that came 140 ms after the site's reload. A `rules resume` before the report
found no hold and succeeded. The hold then began, and the site never announced again. With the command moved ahead of the reload, the service was still down after 60 s.
That this was the failure in CI is inferred.

**Fix.** While such a store has had no hold, and the unheard sites could cause one, the call answers 503 with the reason. The command retries for a while. It still ends the wait for gateways,
so a minority of sites can serve.

**Not taken.** Letting the command cover a later hold: sites would drop rules that the operator was never told they had.

**Wrong guess.** That the site's word of the old ledger came after `ledger force-change`, and refused keys a second time. The log has 17 s between the site's report and that command.

**Test.** `test_new_nodes_do_not_confirm_rules_resume_before_the_site_has_reported`.
