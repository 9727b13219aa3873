# Clients waited 30 s for their reset when a gateway died in a hand-over

**Found by** a model tester, who killed a gateway just after it had told the sites to wait for its successor.

**Cause.** Sites waited out the 30 s, even when the gateway had started afresh without the connections.

**Fix.** A successor lists every inherited flow in its first snapshot. If a new run leaves any out, sites end the wait and reset those clients. Under systemd that is about a second after the death.

**Still open.** If the gateway does not come back, as when its host loses power, sites cannot tell it from a slow successor.

**Test.** `test_clients_are_reset_at_once_when_a_dead_successor_is_started_again` in `tests/faults/test_gateway_restarts.py`. `test_clients_are_reset_if_the_successor_dies` is expected to fail.
