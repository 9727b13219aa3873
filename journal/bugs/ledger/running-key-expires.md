# A key expired while its request was still running

**Found by** a model tester. A keyed batch reported a line each second. With a retention of 300 s, retries got `key_running` for 300 s, and the next ran a second copy beside the first.

**Cause.** `Book::load` expires an attempt by the time of its last change, and an owner never renews an open claim.

**Fix.** Every minute a shard sends again the claims that it already held a minute before, with the redirects that lead to them. A voter takes a copy that is at least 30 s younger than its own as a renewal, from the owner or from another's log. Ages are rounded down in transit, so without that margin voters would renew each other's copies for ever. Ending the request before its retention was rejected, since it would cut a healthy batch.

Each claim joins an intrusive list, and no message changes. By reading, a voter of 0.4.0 ignores a renewal, and stores the claim anew at the first one after it has expired there. An owner that cannot reach the voters for a whole retention cannot renew, and to them is the same as a dead one. A dead owner's keys must expire, so every finite retention has this case.

**Test.** `test_a_batch_that_outlasts_the_retention_keeps_its_key` in `tests/faults/test_keyed_batches.py`, and `Renewals.*`.
