# A site that missed a hand-over reset the connections that were handed over

**Found by** a model tester. A site's backhaul was out for a second as the only gateway restarted. When it returned, it reset 20 of 20 clients.

**Cause.** Having missed `is_bequeathed`, the site ends the old run at the new session. `reset_recent` then resets its sightings without looking at the directory.

**Fix.** When a new run appears, a site waits up to 2 s for its snapshot before it resets the old run's clients, and it never resets a connection that a living run claims.

**Cost.** After a crash, resets come one round trip later.

**Test.** `test_a_site_that_missed_a_hand_over_resets_nobody` in `tests/faults/test_restart_gaps.py`.
