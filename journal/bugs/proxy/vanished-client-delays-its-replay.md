# A client that lost its network was told `key_running` for a minute

**Found by** a model tester. The application streamed 900 KB in under a second to a client that had just lost its network. Retries on other connections got 409 `key_running` for 64 s.

**Cause.** `Relay::relay_in_parts` reads a response only as fast as the client takes it, and stores it only at its end.

**Fix.** It is not fixed yet.

**Test.** `test_a_streamed_response_is_replayed_soon_after_its_client_has_lost_its_network` in tests/faults/test_keyed_batches.py is expected to fail.
