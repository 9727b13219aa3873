# Without sFlow the planner stopped planning after four minutes

**Found by** a model tester. While one site stayed full, a second flood on the clients' link got no plan, and 0.0% of requests were said to be late.

**Cause.** A link without counters never reads over 100%, so it had no misses, and only misses overcome the planner's growing reluctance.

**Fix.** A clipped link counts as offered 1.6 times its capacity, which is the planner's own mean guess. If no client network is known, clients
are taken to be spread evenly over the announced links.

**Cost.** `steering_missed_share` is a guess for such links, and too high for one that is just over 90% full.

**Test.** `HelmTest.PlansForASecondFloodThatNoCountersMeasure`, `HelmTest.AFullLinkHasMissesAlthoughNoClientIsKnown`.
