# A restart left the filter on a link that was taken out

**Found by** a model tester. A neighbour left the profile, and the site took that up by `seawall restart`. The old program stayed on that interface, even after the site had stopped. Release 0.2.0 does the same.

**Cause.** The daemon detached nothing when it made way, and its successor knows only its own links.

**Fix.** Once an understudy has the traffic, the daemon detaches its program wherever that has not been replaced.
That missed a crash, a restart from 0.2.0, and one of a site that never had a lease. So two seconds after attaching, a daemon also clears its host's other interfaces of
filters whose heartbeat has lapsed. Another mesh's site that shares the host keeps its own while it lives. A list on disk would not have covered 0.2.0.

**Tests.** `test_a_restart_takes_the_filter_off_a_link_that_the_new_profile_lacks`, `test_a_start_after_a_crash_takes_the_filter_off_...` and
`OnInterfaces.ClearsALeftoverFilterFromAnotherLinkAndSparesALivingOne`.
