# A drain's forecast lost the load of a link that had just been withdrawn

**Found by** our own test, which failed 10 of 32 runs. A machine's drain, 3 s after a site's, was accepted although the load did not fit.

**Cause.** The planner gives each link's load to the networks that may be on it, at five paces of following a change. If the link was announced and withdrawn within seconds, the fast ones had left and the slow ones had not come. The forecast then kept a third of the load: 27% full, and not 80%.

The first guess was that a sample counted the load twice, so that the mesh seemed overloaded already. Logging the forecast disproved it.

**Fix.** Behind each withdrawn link, one sender stays on it in every sample. It starts tiny, and so takes only what nobody else explains.

**Cost.** One more track for each withdrawn link.

**Test.** `test_a_machines_drain_counts_the_load_that_a_drained_site_is_about_to_hand_it` in `tests/faults/test_last_routes.py` failed 3 of 12 runs without the fix, and none of 24 with it.
