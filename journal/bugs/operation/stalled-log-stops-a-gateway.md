# A gateway stopped serving when nothing read its log

**Found by** a model tester. The log's reader stalled while a client kept asking for a withheld file. After 21,847 warnings, connections were reset and refused.

**Cause.** Every process writes its log on its event loop, and each withheld response logs a line.

**Fix.** If a daemon's standard error is a pipe or a socket, as under systemd, it writes without waiting. It drops the lines that do not fit, and later says how many.
A thread for the log would also cover a file, but loses the last lines before a crash.

**Cost.** Lines are lost while the reader is a whole buffer behind. A log that is redirected to a file still waits for its disk.

**Test.** `test_a_gateway_serves_while_nothing_reads_its_log` in `tests/faults/test_gateway_resources.py`. Its log is a small pipe.
