# Status said calm while only peers had a route

**Found by** a model tester. With the only transit's session down and a peer's up, status said calm and `--wait` succeeded, as in 0.4.0.

**Cause.** The verdict took any session that exported for a route.

**Fix.** Sites report whether each session is a transit's, and peers count only in a mesh without transits. All sessions of a site on 0.4.0 count as transits'.

**Test.** `test_a_mesh_that_only_peers_can_reach_is_not_calm`.
