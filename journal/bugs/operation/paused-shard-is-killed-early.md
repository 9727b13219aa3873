# A paused shard was killed after 3 s, and not the promised 15

**Found by** a model tester. A shard was stopped for 5 s during a payment. Its client was reset, and the retry got `key_outcome_lost`, although the application had answered.

**Cause.** `kSilenceOfStopped` gives a stopped shard a shorter limit than a hung one.

**Fix.** It is not fixed yet.

**Test.** `test_a_shard_that_is_paused_for_five_seconds_keeps_its_payments` in `tests/faults/test_needlessly_lost_outcomes.py` is expected to fail.
