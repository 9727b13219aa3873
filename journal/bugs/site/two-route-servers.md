# Members' load counted for a route server that had no route

**Found by** the developers, by reading. With two route servers on one interface, all that members sent counted for the first, even when it was down or withdrawn. The planner
then saw a flood on a link that it could do nothing more about, and none on the link that drew it.

**Cause.** A member's frame does not say from which server it has its route.

**Fix.** It counts for the first that has the prefixes. While both have them, it cannot be split.

**Test.** `test_members_load_counts_for_the_route_server_that_has_the_prefixes`.
