# `rules wait` confirmed a write that a restore had discarded

**Found by** a model tester.

**Cause.** The wait compared only numbers.

**Fix.** The history marks the writes that a restore discards, and a wait for one gets 409.

**Cost.** None.

**Test.** `test_waiting_does_not_confirm_a_write_that_a_restore_discarded` in `tests/faults/test_rule_holds.py`.
