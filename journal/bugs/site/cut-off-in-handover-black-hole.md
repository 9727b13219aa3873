# Losing the backhaul in a handover was a black hole for 20 s

**Found by** a model tester. The understudy's filter closed with its lease, and the route stood.

**Cause.** Announcements were held for a fixed grace.

**Fix.** The understudy tells the daemon its lease ten times a second, and announcements follow that. The grace covers only the time from the exec
until the successor runs. Giving the understudy the keeper's socket was passed over: an older daemon would not hand it on.

**Cost.** If the understudy dies, the site withdraws until the successor has caught up.

**Test.** `test_a_site_that_is_cut_off_in_a_handover_withdraws`, `Announcing.EndsAPredecessorsHoldIfTheSuccessorCannotServe`.
