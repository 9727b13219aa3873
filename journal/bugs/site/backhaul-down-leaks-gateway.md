# A site whose backhaul went down sent the gateways' addresses to its transit

*The fix below is superseded by [rules in the kernel](../../decisions/site/keeping-to-the-backhaul.md), which also close what it left open.*

**Found by** a model tester. 146 sealed packets for a gateway reached the transit's router in 4 s.

**Cause.** The interface's routes went with it, and the host's default route took over.

**First fix.** A site sent nothing while the interface that has its address was down. A route that went while the interface stayed up still leaked.

**Fix.** A site asks the kernel for each peer's route. It takes a default route only by the interface that has its address, or if that address is on an uplink.
IPv4 packets name the interface that was found, so none can slip out between two look-ups. IPv6 treats that as a wish, so there each batch asks anew, and one can slip.
Binding the socket to one interface was passed over: it breaks a site whose address is on a loopback, or whose tunnel device is made anew.

**Cost.** Two or three look-ups for each peer every 200 ms. A site whose address is on a loopback needs explicit routes to the mesh, and logs that.
Letting it take any default route but an uplink's was passed over: until its tunnel is up, that route may be a management port's, which leads outside too.

**Open.** What the kernel itself sends, such as "port unreachable" for a dead daemon, still follows the routing table.

**Test.** `test_a_site_whose_backhaul_is_down_sends_nothing_for_the_mesh_to_its_transit` and the four after it.
