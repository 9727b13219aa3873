# An upgrade doubts a store that never stopped

**Found by** a model tester of [the check for old rosters](old-roster-passes-unnoticed.md), which caused it. A site and one of two origins were down. Three controllers rebooted from 0.4.0 into this release, one at a time. Once the old leader had gone, about a third of keys got 503 until the site returned. The same reboots without an upgrade refuse none.

**Cause.** A roster of 0.4.0 has no `checked_start`, so the first new leader takes the store for one that has just started from a disk. It then cannot replace the old leader as a voter.

**Fix.** Such a roster is trusted while most controllers are in the runs that it seats. One of them would have any later roster. A first version also doubted a store that records no start at all, which `AGatewayComesBackEmptyWhileAnOriginIsDown` showed.

**Test.** `tests/faults/test_upgrades_beside_absent_sites.py`.
