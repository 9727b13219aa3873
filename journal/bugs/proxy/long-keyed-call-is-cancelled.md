# A long keyed call was cancelled when its client gave up

**Found by** a model tester. A gRPC call reported one of 20 payouts every half second, with `application_timeout_s = 3`. Its client gave up after 2 s. Only 12 payouts were made, and the outcome was lost.

**Cause.** Once the client has left, `Relay::relay_in_parts` takes that limit on silence for a limit on all the rest of the response.

**Fix.** It is not fixed yet.

**Test.** `test_a_long_keyed_call_finishes_if_its_client_gives_up` in tests/faults/test_keyed_batches.py is expected to fail.
