# `explain` said that a blocked address passes during a hold

**Found by** a model tester. After `found --force`, the sites kept their rules and dropped a network. `seawall explain` said that its packets pass, and nothing of the hold.

**Cause.** `get_explanation` (`src/rollout/api/reads.cpp`) answers from the new, empty store.

**Fix.** `explain` is refused during a hold, and says why. It costs nothing.

**Test.** `test_explain_does_not_say_that_a_blocked_address_passes_during_a_hold` in `tests/faults/test_operators_edits.py`.
