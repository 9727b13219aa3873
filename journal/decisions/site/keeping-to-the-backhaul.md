# Keeping a site's packets for the mesh on its backhaul

This supersedes [the guard in the daemon's socket](../../bugs/site/backhaul-down-leaks-gateway.md).

**Problem.** That guard covered only the daemon's own packets. Gateways go on sending to a site that has died, and its kernel answers "port unreachable". Without
the backhaul's route, those errors followed the default route to the transit. A model tester found it. The guard also trusted any route but the default, even one by an uplink.

| Packets that the transit's router counted | 0.3.0 | Now |
| --- | --- | --- |
| The daemon was killed, or stopped | 40 | 0 |
| Killed, with an IPv6 backhaul | 192 | 0 |
| It runs, and a route for 10.0.0.0/8 leads to the transit | 800 | 0 |
| Killed after a reload that replaced a gateway | 38 | 0 |
| After a boot, before the daemon starts | 20 | 0 |

**Options.**

| | Verdict |
| --- | --- |
| Two routing rules for each address: look up the main table without its default route, and else fail | Tried by hand, where 9 packets fell to 0. But a rule cannot ask which interface a route uses, so a wider route by the transit would still leak. A default route over the backhaul, which the manual allows, would need copying into a table of ours |
| An `unreachable` route behind the backhaul's | Not built. A route to one address would win over the backhaul's own, and we do not know that one's prefix once it has gone |
| An nftables chain after routing | Chosen. It sees the interface that was really picked, whichever table picked it. One transaction replaces it, and a look-up in a set takes no longer for more gateways |

The chain lists the interfaces that are allowed, and not the uplinks, since a management port leads outside too. So rules that are out of date can only drop too much.
A thread follows the kernel's notifications, and runs `nft` only when the rules would differ. The sockets no longer look up routes, which over IPv6 they did for every batch.

**Cost.** Sites need nftables. A route that moves to a new interface is followed after up to 0.2 s. A site that reached the mesh through an uplink by a wide route, from an address
that is not on that uplink, now needs a route for each node. The chain's cost for each packet was not measured.

**A node on the site's host.** The chain first dropped every packet from a hidden address on an uplink. That cut off a controller which shared the host of a site
that reaches the mesh through its uplink. Such a node may now use an uplink that the operator has allowed with a route to another node. Allowing only packets for other nodes would not do,
since operators call a controller from addresses that the mesh does not know.

**Limits.** `nft flush ruleset` uncovers everything for up to 0.2 s and one run of `nft`, or until a dead daemon starts. The old guard did not have that gap. Linux 6.9 can make a table that is both
protected and persistent, but Debian 12 has 6.1. The test of a boot empties the kernel's rules and restarts the units that come before the network; it does not reboot.

**Tests.** `tests/faults/test_backhaul.py`, `test_backhaul_layouts.py`, and the old guard's five in `test_black_holes.py`, unchanged.
