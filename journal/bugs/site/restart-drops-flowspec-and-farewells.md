# A site's restart withdrew its Flowspec rules, and cut a graceful shutdown short

**Found by** a model tester. The router had the route and no rule for about a second. A route with `graceful_shutdown_s = 20` went after about 2.5 s.

**Cause.** The successor inherits only the wanted announcements. It rewrites BIRD's config before the leader has repeated the filters, and without the farewells.

**Fix.** The successor inherits both. 0.4.0 leaves neither, so the upgrade from it still has the gap.

**Test.** `test_a_restart_keeps_the_flowspec_rules_at_the_neighbour` and `test_a_restart_does_not_cut_a_graceful_shutdown_short` in `tests/faults/test_restart_gaps.py`.
