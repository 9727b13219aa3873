# A returning voter told the retry of a paid request to use a new key

**Found by** a model tester. A request got a stored 400. While one of three gateways was down, the operator freed the key, and the corrected request was paid. As the gateway returned and copied the logs, 89 of 347 identical retries at another gateway got 422 `key_mismatch`, for which the manual advises a new key. `ledger show` gave the old 400 at times.

**Cause.** A poll ends at the first voter that has an answer (`Owner::review`). `Claimant::weigh` asks a majority about an error only if the verdict is a replay, and not if it is a mismatch.

**Fix.** It is not fixed yet.

**Test.** `test_a_returning_voter_does_not_tell_a_paid_request_to_use_a_new_key` in `tests/faults/test_resolving_under_faults.py`.
