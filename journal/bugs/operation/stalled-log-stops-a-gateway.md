# A gateway stopped serving when nothing read its log

**Found by** a model tester. The log's reader stalled while a client kept asking for a withheld file. After 21,847 warnings, connections were reset and refused.

**Cause.** Every process writes its log on its event loop, and each withheld response logs a line.

**Fix.** It is not fixed yet.

**Test.** `test_a_gateway_serves_while_nothing_reads_its_log` in `tests/faults/test_gateway_resources.py` is expected to fail. Its log is a small pipe.
