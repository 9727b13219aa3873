# Idle services kept a busy one's descriptors

**Found by** a model tester. With 63 of 64 services idle, 939 of 1,500 WebSockets got 503.

**Cause.** The descriptors for applications were divided evenly among the services.

**Fix.** Only half are, and any service may use the rest.

**Cost.** A service is sure of half as many as before.

**Test.** `test_idle_services_leave_a_busy_one_its_requests_in_flight`.
