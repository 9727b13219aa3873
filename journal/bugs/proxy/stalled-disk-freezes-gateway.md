# A stalled disk froze a gateway

**Found by** a model tester. With the state file system frozen for 6 s, all 20 open connections were reset, although they needed no disk.

**Cause.** `flows.log` was synced on a thread, but written on the loop. The mesh took the blocked gateway for dead.

**Fix.** A second thread writes it. The backlog is bounded, because the rewrite that bounds the file replaces the backlog too. Syncing keeps its own thread, so a write never waits for it.

**Cost.** A killed gateway loses the updates of its last moment from the file. That matters only if every other node dies with it.

**Test.** `test_a_gateway_whose_disk_hangs_serves_requests_without_a_key`.
