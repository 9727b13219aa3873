# Answers were sent into a dead end

**Found by** a model tester, in three forms. Each time 20 of 20 clients that waited for an answer were charged, and got neither it nor a reset.

- A site lost its only transit and kept its backhaul, or such a site stood in for a dead one.
- A site with IPv6 sessions had seen no client since it started, and so knew no router's address.
- A reload renumbered a site's links, and answers went to a peer that does not reach those clients.

**Cause.** A gateway judged a way by its backhaul alone, and learnt of another only from the client's next packet. A client that waits sends none.

**Fix.** A site without a usable transit names the links that lead nowhere to every gateway, twice a second, in a new kind of tunnel frame that older gateways ignore. For 2 s a gateway then
uses a stand-in that has a way out. The site still tries to send what it gets, so a lone site is no worse off. And every fourth unanswered probe leaves by the site's transit, whatever link the flow had: its answer shows the way.

**Missed at first,** and found by another model tester:

- A reset still went to the peer, since a flow that has ended is no longer watched for stalls: 10 of 10 clients of a dead worker hung. The probe behind a repeated reset now leaves by the transit.
- A site with only peers ranked last even for its own flows. With 20% loss towards it and 70% towards the stand-in, answers took 8 to 11 s in place of 0.2. It is now ranked by the flow's link.

**Cost.** A few datagrams a second to each gateway from a site that has only peers.

**Left.** A transit that drops replies while its session stays up is not noticed, and a dead one only when its session ends. A lone site with IPv6 sessions still needs one client's packet first.

**Tests.** `test_waiting_clients_outlive_their_sites_uplink_though_the_nearest_site_has_none`, the three `test_a_waiting_client_...` of test_paths.py, and `Connections.KeepTheirPeerAtASiteWithoutTransitWhileOtherSitesLoseMore`.
