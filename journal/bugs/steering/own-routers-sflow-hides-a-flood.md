# sFlow from a site's own router hid its full uplink

**Found by** a model tester. A link of 4 Mbit/s was offered 12, and no announcement changed in 45 s. Without sFlow, the site prepended within seconds.

**Cause.** The flood is dropped at the provider, before that router. Its counters show no discards, and so clear `clipped` for the whole site.

**Fix.** It is not fixed yet.

**Test.** `test_sflow_from_a_sites_own_router_does_not_hide_its_full_uplink` in `tests/faults/test_steering_gaps.py` is expected to fail.
