# A server whose handlers hang keeps every place of `max_in_flight`

**Found by** a model tester. With `max_in_flight = 8`, a server's handlers hung. Eight payments got 504, and the server failed its health checks.
A reload added a healthy server, and 20 of 20 payments still got 503 `gateway_busy`. All were served if the reload also removed the old server, and by release 0.4.0.

**Cause.** A request that has timed out [gives up its place](frozen-server-keeps-every-place.md) only once its server is barred or removed.
This server still accepts connections and answers probes, so it is only sick, and `Pool::unbarred` counts it as in use.

**A first try** freed the places of a sick server that has a healthy sibling. The tester then showed the same outage at a server that is healthy again, but whose eight handlers stay stuck.

**Fix.** That, and a place is kept for at most another `application_timeout_s`.

**Cost.** A server whose handlers outlast two timeouts can have more than `max_in_flight` requests. With 0.4.0 that took one timeout. The brief promises service below the cap, and says nothing of this setting.

**Test.** `tests/faults/test_places_at_sick_servers.py`.
