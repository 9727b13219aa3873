# `max_rps` passed twice its value, and `max_in_flight` several times its value

**Found by** a model tester. With `max_rps = 50`, one second had 100 requests. With `max_in_flight = 4` and handlers that outlasted the timeout, the application had 23 in progress.

**Cause.** The bucket saves a whole second's tokens on top of the rate. A request that times out gives up its place.

**Fix.** See [the fix and its cost](service-limits-too-high-and-too-low.md).

**Test.** `test_max_rps_bounds_every_second` and `test_max_in_flight_holds_when_requests_time_out` in `tests/faults/test_service_limits.py`.
