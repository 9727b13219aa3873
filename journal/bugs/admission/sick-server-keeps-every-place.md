# A server whose handlers hang keeps every place of `max_in_flight`

**Found by** a model tester. With `max_in_flight = 8`, a server's handlers hung. Eight payments got 504, and the server failed its health checks.
A reload added a healthy server, and 20 of 20 payments still got 503 `gateway_busy`. All were served if the reload also removed the old server, and by release 0.4.0.

**Cause.** A request that has timed out [gives up its place](frozen-server-keeps-every-place.md) only once its server is barred or removed.
This server still accepts connections and answers probes, so it is only sick, and `Pool::unbarred` counts it as in use.

**Fix.** A sick server's places are freed while another server is healthy.

**Still open.** The tester showed the same outage at a healthy server whose eight handlers stay stuck. Freeing a place after a second `application_timeout_s` cured that, and was undone. A stuck handler looks like a slow one, so any time limit lets a slow server have several times `max_in_flight`, which [was a bug too](service-limits-too-high-and-too-low.md). The application does have as many requests as its operator allowed.

**Cost.** A sick server that recovers may have its old requests beside a full `max_in_flight`.

**Test.** `tests/faults/test_places_at_sick_servers.py`.
