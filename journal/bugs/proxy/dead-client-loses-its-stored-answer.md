# A payment loses its response if its client's network dies

**Found by** a model tester. A client's network died while nginx streamed a keyed response of 891 KB over `application_http2`. Retries from another network got `key_running` for 75 s, and then `key_outcome_lost`, since nginx gave up at its default `send_timeout` of 60 s. Over HTTP/1.1 the sockets held the rest, and the replay came after those 75 s. If the client closed instead, the response was replayed. A second model tester's retries got `key_running` for 64 s after a response that had taken under a second.

**Cause.** `Relay::relay_in_parts` waits in `send_part` for the client, and reads nothing from the application meanwhile, even while it keeps a copy for the ledger.

**Fix.** The copy is filled as fast as the application sends, and the client is offered it without a wait. The gateway waits for the client only once the response is stored or has outgrown the copy. What a slow client has yet to get is then held twice, up to 1 MiB. Beyond 1 MiB, a vanished client still holds the application up until it is given up.

**Test.** `test_a_response_is_stored_although_its_clients_network_has_died` in `tests/faults/test_departed_clients.py`. In `tests/faults/test_keyed_batches.py`, `replayed_soon_after` has an HTTP/1.1 server, and `fallen_behind` guards the bytes of a client that returns.
