# Payments became lost outcomes long after a standby had taken over

**Found by** a model tester. After a burst of 40 payments, the host of an HTTP/2 server died and a standby took its address. Twenty seconds later the mesh was ready, but 32 of the next 50 payments got 502 and never ran. In shorter runs, such payments' retries got 409 `key_outcome_lost`. After a burst of 6, all ran.

**Cause.** Since the fix for [lingering connections](lingering-connections-piled-up.md), `Pool::take_resting_http2` reuses all but eight of those that have rested for up to `application_timeout_s` after a 202, or 10 s after another success. Nothing tries such a connection first, and the reset of one discards no others. So each dead connection costs one payment.

**Fix.** A connection that has rested for over a second must answer a PING before it gets a request. Otherwise the request takes a new one.

**Cost.** A round trip for such a request.

**Test.** `tests/faults/test_server_failover.py`.
