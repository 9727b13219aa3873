# One address took every WebSocket

**Found by** reading. With half of a worker's connections to the application in one source's WebSockets, all other handshakes got `gateway_busy`.

**Cause.** The worker's limit of a half was below the eight ninths of the GETs' places at which admission stops one source.

**Fix.** A source's first 8 WebSockets at a worker may go up to three quarters.

**Test.** tests/faults/test_held_by_clients.py: `cannot_take_every_websocket`.
