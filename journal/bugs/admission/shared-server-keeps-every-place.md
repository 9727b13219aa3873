# A removed server keeps every place while another service lists it

**Found by** a model tester. Two services shared a server, which hung. One replaced it with a healthy server, and all 20 of its payments got 503 `gateway_busy`. Release 0.4.0 served them.

**Cause.** A request that has timed out [keeps its place while its server is in use](frozen-server-keeps-every-place.md), and `Context::servers_in_use` was one set for all services.

**Fix.** Each service has its own set, which its former names lead to as well.

**Test.** `tests/faults/test_places_at_shared_servers.py`.
