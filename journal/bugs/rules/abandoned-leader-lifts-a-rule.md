# An abandoned leader lifted acknowledged blocks

**Found by** a model tester. When a partition healed after a forcing, the old leader's expiries reached the site, and the log went on hold.

**Cause.** Nodes took the next number from any controller.

**Fix.** They refuse a leader once they have heard a later term, and a page that continues another log; see [versions and terms](../../decisions/store/versions-and-terms.md). The abandoned controllers stop when they hear of the new epoch.

**Test.** `test_an_abandoned_leader_that_returns_lifts_no_block`, and `Subscriber.TakesNothingThatContinuesAnotherLogOrComesFromAReplacedLeader`.
