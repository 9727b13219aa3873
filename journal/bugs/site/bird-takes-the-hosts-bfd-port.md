# A site's BIRD took the BFD port from the host's own routing daemon

**Found by** a model that tried what operators of other scrubbers have reported.

**How it showed.** The host's BFD session on its backhaul went down when a site with `bfd` started.

**Cause.** BIRD binds the BFD ports on all addresses unless it has `strict bind`.

**Fix.** The keeper adds that option if its BIRD can parse it. The daemon does not write it, because a change of the option would restart BFD in the BIRD that `seawall restart` keeps running. So an upgraded site gets it when it is next stopped and started.

**Test.** `test_a_site_leaves_the_bfd_port_of_its_backhaul_to_another_daemon`.
