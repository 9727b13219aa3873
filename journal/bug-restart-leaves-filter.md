# A restart left the filter on a link that was taken out

**Found by** a model tester. A neighbour left the profile, and the site took that up by `seawall restart`. The old program stayed on that interface, even after the site had stopped. Release 0.2.0 does the same.

**Cause.** The daemon detached nothing when it made way, and its successor knows only its own links.

**Fix.** Once an understudy has the traffic, the daemon detaches its program wherever that has not been replaced.
Clearing every interface at the start was passed over, since another mesh's site may share the host.

**Left.** The program stays after a crash, a restart from 0.2.0, or a restart of a site that never had a lease. `ip link set NAME xdp off` removes it.

**Test.** `test_a_restart_takes_the_filter_off_a_link_that_the_new_profile_lacks`.
