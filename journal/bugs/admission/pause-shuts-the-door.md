# A gateway that had been paused refused newcomers for 5 s

**Found by** a model tester, before release. The main process was stopped for 1.2 s while it took uploads. After 1 of 12 such pauses, and after 5 of 12 that closely followed a short one, it refused nearly all new connections, though it had caught up.

**Cause.** [The wait in its socket](gateway-collapses-past-its-peak.md) left out only a pause that began while the process was not reading. One reading over 1 s was enough to shut the door.

**Fix.** For handshakes, that wait may grow by no more than one tick in each tick. None of 12 pauses then refused anybody.

**Cost.** If the ticks themselves are late, a real backlog shuts the door that much later.

**Tests.** `SlowGateway.RefusesNobodyForAPauseWhileItReadsPackets` and `ShutsItsDoorOnALastingBacklogOfPackets`.
