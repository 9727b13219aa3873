# A key expired while its request was still running

**Found by** a model tester. A keyed batch reported a line each second. With a retention of 300 s, retries got `key_running` for 300 s, and the next ran a second copy beside the first.

**Cause.** `Book::load` expires an attempt by the time of its last change, and an owner never renews an open claim.

**Fix.** It is not fixed yet.

**Test.** `test_a_batch_that_outlasts_the_retention_keeps_its_key` in tests/faults/test_keyed_batches.py is expected to fail.
