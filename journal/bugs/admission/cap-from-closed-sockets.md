# Closed sockets' requests arrived on top of the cap

**Found by** a model tester.

**How it showed.** Requests that were given up in a partition arrived seconds after its end: up to 145 of 100.

**Cause.** Their permits went at the first probe, while [the kernel was still sending them](../proxy/paid-twice-from-closed-socket.md).

**Fix.** They are reset, so they never arrive.

**Test.** `test_requests_that_were_given_up_in_a_partition_never_arrive` in `tests/faults/test_cap.py`.
