# Status froze on a gateway whose report was too long

**Found by** a model tester, with 576 servers that all failed the trial for reuse.

**Cause.** Each added a sentence, and the controller dropped reports over 64 KiB in silence.

**Fix.** A report names 20 such servers and counts the rest. The limit is 1 MiB, which covers older gateways. A longer report is logged, and replaces the last one with a need that says so.

**Cost.** Only the metrics and the log name every such server.

**Tests.** `test_status_follows_a_gateway_with_many_servers_that_close_their_connections`.
