# Sites and BGP: bugs

The usual cause is a site that went on announcing after it had lost something that it needs in order to serve.

- [An interface's alias in Latin-1 kept a site from starting](alias-stops-a-site.md)
- [A site whose backhaul went down sent the gateways' addresses to its transit](backhaul-down-leaks-gateway.md)
- [A site's BIRD took the BFD port from the host's own routing daemon](bird-takes-the-hosts-bfd-port.md)
- [Losing the backhaul in a handover was a black hole for 20 s](cut-off-in-handover-black-hole.md)
- [A failed reload left a black hole](failed-reload-black-hole.md)
- [A site announced on after its filter was taken off](filter-removed-black-hole.md)
- [Forged BFD packets reached BIRD](forged-bfd-reaches-bird.md)
- [BIRD and its keeper, frozen together, were never replaced](frozen-bird-and-keeper.md)
- [The guard for live clients missed rules with conditions](guard-misses-conditions.md)
- [A dead site kept its route if its neighbour offered a hold time of 0](hold-time-of-zero.md)
- [A site that gained IPv6 announced it before it could serve it](ipv6-is-announced-before-it-is-served.md)
- [A site with many prefixes and Flowspec neighbours went dark](long-order-never-reaches-the-keeper.md)
- [A site that missed a new knock key became a black hole](missed-knock-key-black-hole.md)
- [A site could not start while one uplink's device was missing](missing-device-stops-a-site.md)
- [A site stayed dark once its backhaul address was on another interface](moved-backhaul-address-darkens-site.md)
- [IPv6 was never announced if the session came up before the address](next-hop-is-chosen-once.md)
- [A prefix that held a session's address took the site's routes](prefix-holds-a-sessions-address.md)
- [Waiting clients hung after their router's MAC address changed](replaced-router-leaves-clients-waiting.md)
- [A replayed first handshake packet drew an answer](replayed-hello-is-answered.md)
- [A restart killed a site whose password file was unreadable](restart-dies-on-password.md)
- [A site's restart withdrew its Flowspec rules, and cut a graceful shutdown short](restart-drops-flowspec-and-farewells.md)
- [A restart left the filter on a link that was taken out](restart-leaves-filter.md)
- [A site on a gateway's address told its provider that address](router-id-names-a-gateway.md)
- [A neighbour's shutdown message made a site believe that it took no IPv6](shutdown-message-is-taken-for-a-channel.md)
- [Signals in a handover killed a site or cut its farewell short](signals-in-a-handover.md)
- [A site that was cut off with the controller kept its route](site-with-controller-is-black-hole.md)
- [A stalled disk and any order took a site dark](stalled-disk-darkens-site.md)
- [A site that lost every gateway in a handover announced on](stranded-understudy-black-hole.md)
- [Strangers could reach a site's socket for the mesh](strangers-reach-the-mesh-socket.md)
- [One forged segment took a client's way back](stray-segment-takes-the-way-back.md)
- [Members' load counted for a route server that had no route](two-route-servers.md)
