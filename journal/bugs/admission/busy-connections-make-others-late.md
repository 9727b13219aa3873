# One address makes others late with thousands of busy WebSockets

**Found by** a model tester. One address with no credential opened 3,000 or 6,000 WebSockets to a gateway with one shard, and each kept asking for 50 kB of JSON.
In five runs, 44, 53, 55, 0 and 57 of 60 payments on new connections took under a second. All were served, the slowest in 1.6 s.
With only 20 of those WebSockets busy, the shard was about as busy, and every payment took at most 0.2 s.
The machine was loaded, but the shard had a whole core in the late runs. Plain downloads on 1,500 or 3,000 connections did the same in two of four runs.

**Cause.** By the code, `Poller` gives each connection a turn, whatever its source, and a handshake gives way to them for 0.8 s.
`Pace::earn` makes the usual work on each byte free, so the source is never paced, and admission does not count messages.

**Not fixed.** While a shard is behind, its usual work could be charged too.

**Test.** `tests/faults/test_busy_connections.py`. It does not show the bug in every run.
