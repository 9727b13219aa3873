# Idle services took a busy one's requests in flight

**Found by** a model tester. A gateway had 64 services, of which 63 were idle. It refused 939 of 1,500 WebSockets.

**Cause.** The descriptors are divided equally among the services and the shards, whatever each uses.

**Fix.** It is not fixed yet.

**Test.** `test_idle_services_leave_a_busy_one_its_requests_in_flight` in `tests/faults/test_gateway_resources.py` is expected to fail. It lowers the limit on descriptors.
