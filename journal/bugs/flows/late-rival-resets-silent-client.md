# An old claim that came late reset a healthy connection

**Found by** a model tester, before release. A gateway was cut off for 40 s, and its clients connected again from the same ports at another. It returned while the clients' network was out for 10 s.
All 10 of the new connections were reset.

**Cause.** Its snapshot still held the old flows. A gateway that learnt of [a rival](../../decisions/flows/rival-claims.md) ended its own flow after 4.1 s of silence, whatever the reason for it.

**Fix.** An open flow ends only once a segment of another connection has come on its ports, and none of its own. The probes draw such a segment, and sites send it to both claimants.

**Cost.** Where a firewall drops the probes, the old flow stays until the new connection's next segment.

**Test.** `OldFlows.ThatAreHeardOfLateDoNotEndANewOneWhoseClientIsOffline`.
