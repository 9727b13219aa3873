# Distant nodes kept the bound on unread requests from rising

**Found by** a model tester, in [the fix for lagging copies](copies-of-the-count-lag.md). With three holders 170 to 290 ms away, bursts that needed 72% of the permits had 111 of 960 requests refused. 0.4.0 refused none.

**Cause.** A holder counted as having nothing while a message to it was on its way. A rising bound is sent again at once, so all holders were seldom idle in the same tick.

**Fix.** Meanwhile it counts as having the lower of the number that it has acknowledged and the one on its way.

**Cost.** None. The slowest request of such a burst still waited 0.16 s.

**Test.** `test_bursts_below_the_cap_are_served_though_the_nodes_that_record_them_are_far_away`. Whether the holders coincide is chance: without the fix, two of four runs of this case had refusals.
