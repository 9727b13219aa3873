# A full disk lost the access log's lines in silence

**Found by** a model tester. `trace` then implied that a payment had reached no gateway.

**Cause.** The result of `write` was ignored.

**Fix.** Lost lines are counted and logged, and `status` and `trace` name the gateway. Half a line is ended before the next is written.

**Cost.** The count starts again with the gateway.

**Tests.** `test_the_operator_is_told_when_the_access_logs_disk_is_full`.
