# A frozen server keeps every place of `max_in_flight` from its replacement

**Found by** a model tester. A service's only server froze under load, with `max_in_flight = 20`. A reload replaced it with a healthy one, and every payment still got 503 `gateway_busy`, long after the old requests had timed out. If the old server also stopped answering packets, that lasted about a minute. Release 0.4.0 serves as soon as they time out.

**Cause.** An unconfirmed request now keeps its place in flight for as long as its permit, in `RequestAdmitter::Case`. The places belong to the whole service, and one unhealthy or removed server may hold them all.

**Fix.** The place is given up once that server is barred or removed. The permit stays.

**Cost.** A barred server that wakes may have its old requests beside a full `max_in_flight`.

**Test.** `test_a_frozen_servers_replacement_gets_payments` in `tests/faults/test_stranded_places.py`.
