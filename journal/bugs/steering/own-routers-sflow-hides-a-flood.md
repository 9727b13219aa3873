# sFlow from a site's own router hid its full uplink

**Found by** a model tester. A link of 4 Mbit/s was offered 12, and no announcement changed in 45 s. Without sFlow, the site prepended within seconds.

**Cause.** The flood is dropped at the provider, before that router. Its counters show no discards, and so clear `clipped` for the whole site.

**Fix.** A port that reports no discards does not vouch for a link that is over 95% full, if its `ifSpeed` is above that link's capacity.

The speed alone would not do, since a provider may shape a wide port to a narrow rate, and count those discards truly.

**Cost.** Behind such a shaped port, a link between 95 and 100% full is taken for overloaded, as it is without sFlow.

**Test.** `test_sflow_from_a_sites_own_router_does_not_hide_its_full_uplink` in `tests/faults/test_steering_gaps.py` fails on 0.4.0.
