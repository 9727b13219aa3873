# A server whose handlers hang keeps every place of `max_in_flight`

**Found by** a model tester. With `max_in_flight = 8`, a server's handlers hung. Eight payments got 504, and the server failed its health checks.
A reload added a healthy server, and 20 of 20 payments still got 503 `gateway_busy`. All were served if the reload also removed the old server, and by release 0.4.0.

**Cause.** A request that has timed out [gives up its place](frozen-server-keeps-every-place.md) only once its server is barred or removed.
This server still accepts connections and answers probes, so it is only sick, and `Pool::unbarred` counts it as in use.

**Not fixed.** The place could also be given up when its server is sick, or after a time.

**Test.** `tests/faults/test_places_at_sick_servers.py`.
