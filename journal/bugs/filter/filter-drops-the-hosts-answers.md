# The filter dropped the answers to the host's own queries

**Found by** the developers. A site that reached DNS, NTP or package servers over an uplink heard nothing from them, unless they were `trusted`.

**Cause.** XDP sees only what comes in, so it could not tell an answer from a flood.

**Fix.** Before it drops a stranger's packet for the host, the filter asks the kernel for its socket. A connected one passes it. So does an unconnected one on an ephemeral port, if the packet
is from port 53 or 123. Passing those ports outright would have let the commonest reflection floods in.

**Left.** Fragments, and ntpd, which asks from its server port, still need `trusted`.

**Cost.** A socket lookup for each such packet. Packets for the mesh's prefixes pay nothing.

**Tests.** `test_a_site_hears_the_answer_to_its_own_query` and `OnInterfaces.PassesAStrangersPacketToTheHostOnlyIfASocketAwaitsIt`.
