# `drain` succeeded, and did nothing, at a site that had missed a new controller

**Found by** a model tester. The site went on announcing on the gateways' lease, while status called it down.

**Cause.** The leader took silence for a withdrawal, since a gateway would relay for any site that it reaches. But this site refuses the leader.

**Fix.** While the leader misses a machine, it asks the gateways each second whom they reach. One that they name in three rounds is deaf: `status` says so, and
an unforced `drain` or `steering pin withdraw` is refused. A site that is really down can still be drained.

**Not taken.** Gateways could pass the orders on. But a site would then obey controllers that its profile does not list.

**Still open.** The planner takes such a site for withdrawn.

**Test.** `test_a_site_that_hears_no_controller_cannot_be_drained`.
