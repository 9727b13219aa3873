# A gateway brings back the roster of a lost store (open)

**Found by** reading, and shown by a model tester. With two of three origins down, one was retired by force. The third gateway then went down, and the only controller lost its disk.
The first two returned, and the operator retired the third. When that one returned, its roster had the higher version and replaced the new one: it was no longer retired, and a live origin was.

**Cause.** Nodes order rosters by version alone, and a store that was lost or replaced may have counted further. It takes a roster that reached only nodes that stay away until the next store has written its own.
In the one run that paid afterwards, the nodes agreed on the old roster and no key ran twice. Two rosters with one version were not shown.

**Not fixed.** A term in the roster would order the two, but voters also compare versions, in their ranges and bookmarks, and the later roster may lack voters that hold keys. No fix was built.

**Test.** `test_a_gateway_that_returns_with_the_roster_of_a_lost_store_undoes_no_retirement`, expected to fail.
