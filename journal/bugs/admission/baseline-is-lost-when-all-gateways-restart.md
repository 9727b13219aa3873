# The baseline was lost when all gateways restarted

**Found by** a model, reading the design's limits. It cannot be learnt in a flood, so bots then weighed as much as clients until the flood ended.

**Cause.** It lived only in memory, and passed only from gateway to gateway.

**Fix.** A gateway saves what it would give a peer every 20 s, and starts from a file that is under 10 minutes old.

**Test.** `test_a_lone_gateway_keeps_its_baseline_through_a_crash` in `tests/faults/test_restart_gaps.py`.
