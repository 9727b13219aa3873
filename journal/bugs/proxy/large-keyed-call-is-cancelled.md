# A keyed call with a large response was cancelled when its client gave up

**Found by** a model tester. A gRPC call was to make 40 payouts, with a report of 100 KB for each. Its client's deadline passed, and the gateway reset the server's stream after 12. The ledger showed the key as done.

**Cause.** `Relay::relay_in_parts` reads on for a client that has left only while it keeps a copy of the response, which it stops doing at 1 MiB.

**Fix.** It is not fixed yet.

**Test.** `test_a_keyed_call_with_a_large_response_finishes_if_its_client_gives_up` in tests/faults/test_keyed_batches.py is expected to fail.
