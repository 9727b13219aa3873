# IPv6 in BGP and steering

Routes differ by family, and a link's capacity does not.

## Sessions

Most providers want a session for each family, and some take both in one. Declaring the second session as a second neighbour needed no code, but the planner would have seen two links
with one wire's capacity, and the filter tells links apart by MAC address. So a neighbour has one or two sessions and stays one link.

There is no setting for which families a neighbour takes. BIRD reports that for each channel, and a setting could only disagree with it. The same report covers a second session that is down.

FRR 8.4 ended the whole session, IPv4 included, over the first IPv6 Flowspec rule that we sent. "Neither TCP nor ICMPv6" is three ranges, or six comparisons, and it has room for five. The
limit was known for ports. Now every field is split by the same code.

## The planner

| Option | |
| --- | --- |
| Count a network's IPv6 clients with its IPv4 ones | Where they arrive on different links, each sighting contradicts the last, and the fit chases them |
| An export action for each family | It doubles the search and the flap budgets. A flood can use either family, so moving one seldom helps |
| One action, and a sender for each family of a network | Chosen. The IPv6 sender starts with the links of its network, and the fit may route it elsewhere |

The worlds do not know that a link lacks a family, and learn it only from arrivals. The hard limits do know: the last transits are counted for each family, in plans, drains and rescues.
Only the chosen option was built. Unit tests show that the fit routes two families apart, and the gain over the first option was not measured.

## Replies

A reply reuses the Ethernet header of the client's packets, so it needs no neighbour discovery. A site that stands in for a dead one may have seen no packet. With an IPv6 session it then sends through the kernel to the neighbour's
address. With only an IPv4 session it has no such address, and takes the MAC address from ARP.
