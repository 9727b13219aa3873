# A paused shard was killed after 3 s, and not the promised 15

**Found by** a model tester. A shard was stopped for 5 s during a payment. Its client was reset, and the retry got `key_outcome_lost`, although the application had answered.

**Cause.** A stopped shard had a shorter limit than a hung one.

**A first try** gave both 15 s. That delays the resets which `test_a_stopped_worker_is_reported_and_replaced_and_its_clients_are_reset` asks for.

**Fix.** A stopped shard gets 15 s if the shared counts show that it has a request at an application. One that has none is still killed after 3 s.

**Cost.** The clients of a busy shard that stays stopped wait 12 s longer for their reset.

**Test.** `test_a_shard_that_is_paused_for_five_seconds_keeps_its_payments` in `tests/faults/test_needlessly_lost_outcomes.py`.
