# A WebSocket drops acknowledged messages when their sender has closed

**Found by** a model tester. One end sent 1.5 MB of messages and a close frame, waited until TCP had acknowledged them, and closed. The other read 250 KB a second and sent pings, one of which drew a reset. A slow client got 0.7 to 0.8 MB, and a slow server 0.26 MB. Connected directly, each got everything.

**Cause.** `WebSocket::carry` returns as soon as either end has failed. The other end's connection is then closed or reset with bytes that the gateway has acknowledged and not yet delivered.

**Fix.** When one end fails, the other is given what that one had sent, for as long as it takes some every 75 s. Restarts and drains count that as a transfer.

**Cost.** Such a WebSocket keeps its place meanwhile.

**Tests.** `test_a_slow_client_gets_all_that_a_websockets_server_saw_acknowledged` and `test_a_slow_server_gets_all_that_a_websockets_client_saw_acknowledged` in `tests/faults/test_websocket_endings.py`.
