# Strangers could reach a site's socket for the mesh

**Found by** a model tester. A datagram from port 53 passed the filter and reached it. The mesh would discard it, but a flood could fill the socket's buffer.

**Cause.** The filter passes [answers](../filter/filter-drops-the-hosts-answers.md) from ports 53 and 123 to unconnected sockets on ephemeral ports, and a site's socket for the mesh is one of those.

**Fix.** Such a socket must also be bound to no address. The mesh's is bound to the site's own.

**Cost.** A resolver that binds to an address and does not connect needs its servers in `trusted`, as in 0.2.0.

**Left.** Another program's socket on all addresses and a port from 32768, such as WireGuard's, looks like a resolver's, and can be reached within the limits for strangers ([why](../../decisions/site/what-a-site-cannot-know.md)).

**Test.** `test_no_stranger_reaches_a_sites_own_socket_for_the_mesh_by_posing_as_a_resolver`.
