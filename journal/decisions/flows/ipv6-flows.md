# Flows of either family

## One type, and what it would have cost

A flow with two 128-bit addresses is 40 bytes, where it was 12. With that one type, the logic of sites and gateways is written once, with no templates.
But by the sizes of the tables, an idle IPv4 connection would have grown by about 140 bytes at its shard, and each entry of the directory, which every node holds, from 16 bytes to 48.

| Table | What we did |
| --- | --- |
| The directory | `FlowCookies` has a table for each family, so IPv4 stays at 16 bytes. Its changes stay at 17, and the old `flows.log` reads as it is |
| A shard's open flows, by id | They point at the flow's entry, and no longer hold a copy of its key |
| A shard's TCP connections | A set of pointers, hashed by the flow that each connection holds anyway |

We measured `b3330d6c` against the same with only the IPv6 changes to packets, config and flows, with `bench-gateway --only idle,small --connections 60000` on three cores of a busy machine.

| One run each | Before | After |
| --- | --- | --- |
| An idle IPv4 connection | 2,161 B | 2,170 B |
| TLS requests a core, as a multiple of wireguard-go and HAProxy's | 2.17 | 2.19 |

At 20,000 connections, two runs of each gave 2.05 and 1.73 KB before, and 1.73 and 2.06 KB after. So a change of a few percent would not show.

## The kernel's sockets

A shard added its service's address with an ioctl. For IPv6 that leaves the address tentative for a moment, in which a socket cannot be restored.
Netlink can skip the check for duplicates, so both families now use it.

A cookie's MSS of 1,340 does not fit the tunnel behind an IPv6 header. The cookie stays as it is, and both ends lower the MSS to 1,320.

## One service, two addresses

We could have let operators declare two services and tie their keys together. A list in `address` makes the safe thing the only one, and `init` refuses the pair.
The ledger's record of who uses which keys now holds a list of endpoints, in the field that held one, so old rosters read unchanged.
