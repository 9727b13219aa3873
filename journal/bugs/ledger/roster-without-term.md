# A gateway brought back the roster of a lost store

**Found by** reading, and shown by a model tester. With two of three origins down, one was retired by force. The third gateway then went down, and the only controller lost its disk.
The first two returned, and the operator retired the third. When that one returned, its roster had the higher version and replaced the new one: it was no longer retired, and a live origin was.

**Cause.** Nodes order rosters by version alone, and a store that was lost or replaced may have counted further.

**Fix.** Versions skip ahead to a number made of the time at which the store started, four for each second. They do so with an operator's order, and once any node has shown a later roster than the store's.
A first roster never skips, nor does one that leaves a range stuck: its controller may have heard only stale nodes, and the true roster must still be able to put it right.

That rested on a store making under two rosters a second, and nothing held it to that. Once meshes started faster, the test's nine orders in a store of 4 s overtook the clock, and the test failed in one run.
A controller whose versions have reached the clock now waits half a second between rosters. A wrong clock can only slow it to that pace.

**Not taken.** A term beside the version: voters compare versions too, in stamps and bookmarks, and 0.2.0 would ignore it. A fixed skip: two lost stores in a row would tie.

**Cost.** `roster_version` can be a large number. The order rests on the controllers' clocks, as that of the store's epochs does. Keys that only the absent nodes knew stay waived, as force said.

**Test.** `test_a_gateway_that_returns_with_the_roster_of_a_lost_store_undoes_no_retirement`.
