# A response that was cut behind its first MiB counted as whole

**Found by** a model tester. A server hung up after 1.5 MB of a streamed response. The retry got `key_answer_withheld`, `ledger lost` omitted the key, and `resolve not-run` was refused. After 0.5 MB the key was lost, listed and resolvable.

**Cause.** `Relay::relay_in_parts` completes the claim as soon as the response is too large to store.

**Fix.** It is not fixed yet.

**Test.** `test_a_response_that_is_cut_behind_its_first_mebibyte_is_a_lost_outcome` in tests/faults/test_keyed_batches.py is expected to fail.
