# A change of neighbours lifted a drain

**Found by** a model tester. A drained site announced to a neighbour that had been renamed or removed at the controllers.

**Cause.** Orders listed withdrawals by neighbour, and a missing name meant the plain announcement.

**Fix.** Orders carry the drain itself, and name every link. A site keeps its last lever for a neighbour that they do not name.

**Cost.** Three new fields in orders of format 1, which older nodes ignore. The fix needs both ends.

**Test.** `test_a_drained_site_stays_silent_while_its_neighbours_change`, `test_a_pinned_link_keeps_its_lever_when_the_leader_no_longer_knows_it`.
