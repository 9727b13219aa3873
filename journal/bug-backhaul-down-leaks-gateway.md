# A site whose backhaul went down sent the gateways' addresses to its transit

**Found by** a model tester. 146 sealed packets for a gateway reached the transit's router in 4 s.

**Cause.** The interface's routes went with it, and the host's default route took over.

**Fix.** A site sends nothing to the mesh while the interface that has its address is down. Binding the socket to that interface was passed over: it
breaks a site whose address is on a loopback, or whose tunnel device is made anew. A route that is lost while the interface stays up still needs an
`unreachable` route behind it.

**Cost.** One ioctl for each batch of packets.

**Test.** `test_a_site_whose_backhaul_is_down_sends_nothing_for_the_mesh_to_its_transit`.
