# Sites were held back although that helped nobody

**Found by** a model tester, before release, in the fix for [sites that missed a gateway](../flows/stale-site-hangs-moved-connections.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| No site had the new file yet. Two of three lost their sessions for a moment, and stayed dark | Any other transit was reason to wait, even at a site that was just as stale | Only sites that lack no gateway count |
| One edit renamed a neighbour and added a gateway, and the site that announced was withdrawn | The leader judged silence by the links that it could name | It judges by all that the site reports |
| With no controller, a site stayed dark after its reload. When the other site died, no route was left | The hold was stored as a drain | Orders name the awaited gateway, and the site ends the hold itself |

**Cost.** One more field in the orders. An operator's drain names no gateway, so no reload lifts it.

**Test.** `test_no_site_is_held_back_for_one_that_missed_the_gateway_too`, `test_a_site_announces_on_when_one_edit_renames_its_neighbour_and_adds_a_gateway`,
`test_a_reload_frees_a_site_that_was_held_back_although_no_controller_runs`, `test_a_reload_lifts_no_drain_of_a_site_that_was_held_back`.
