# A shard whose supervisor had died could exit before its last response arrived

**Found by** CI. On busy cores, `test_both_hold_under_systemd` twice got a reset in place of the response to a request in flight.

**Cause.** The shard exited as soon as its connections were fit for a hand-over, which allows unacknowledged bytes. A response that was still queued, or was lost on the way, was never sent again. The shard's log of those two runs was not kept, so this is inferred from their timing.

**Fix.** It waits up to 1.5 s more for its clients' acknowledgements.

**Cost.** If a client has vanished, the gateway starts again up to that much later.

**Test.** `test_a_killed_supervisors_shard_repeats_a_last_response_that_was_lost` in `tests/faults/test_gateway_restarts.py`.
