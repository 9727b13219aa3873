# A site that peered from its loopback sent the gateways' addresses to its provider

**Found by** a model tester. With the backhaul down for 5 s, the transit got over 300 packets for a gateway.

**Cause.** Whatever held a session's `local_address` counted as an uplink, and `lo` always counted as backhaul. An interface that was both made the backhaul public, which turns the guard off.

**Fix.** `lo` is never an uplink. The interface with the site's own address is one only if the session is direct, or the route to the neighbour leaves by it. That also covers both addresses on another device.

**Cost.** One route look-up for such a session when routes change.

**Tests.** tests/faults/test_site_hosts.py: `peers_from_a_loopback_address`.
