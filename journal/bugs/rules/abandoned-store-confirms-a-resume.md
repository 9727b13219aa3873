# An abandoned store confirmed `rules resume`

**Found by** one failure of `test_a_forced_store_is_heeded_although_the_abandoned_one_resumed_later` on busy cores. The write after the command was never acknowledged.

**Cause.** A forced store goes on hold once the sites reach it. The abandoned controllers learn of it only from a gateway or from that controller, and until then they answer commands.
They had no hold, so the command succeeded, and the real hold stayed. Healing the site's link first gave the same failure. That this was the first failure's cause is inferred, since its logs were not kept.

**Fix.** Each controller's status says when its store was founded or forced. `rules resume` and `rules restore` ask them all first, and leave out those with a replaced store.

**Cost.** Both commands take 2 s longer for each controller that does not answer.

**Test.** `test_an_abandoned_store_does_not_confirm_the_end_of_the_forced_ones_hold` in `tests/faults/test_store_recovery.py`.
