# IPv6 in the lab

## Addresses

Everything in the lab knew a host by 32 bits: its network, its machine, its path's MTU. We could have widened all of that, and made up a second plan of addresses.
We gave each IPv4 address a twin instead, the /48 that 6to4 assigns to it. A network's /16 becomes a /32, the public map gains a line for each network,
and every table keeps its key. A host's family is drawn from a generator of its own, so the same hosts are in the same places at any `ipv6_share`.

Clean clients all have the interface identifier 1, so a product that went by the last 32 or 64 bits would take them for one host. Floods and bots take any address in their /48.

## Routes

One routing for both families would have been less work, but it would deliver IPv6 to a site that announced only IPv4, and hide a missing withdrawal.
So the neighbours hold each family's route apart, and each has a routing with its own ties, damping and shifts. Links are shared.
For promise 2, a site counts as announcing while it announces either family.

## Judges

Half of the markers of promise 2, and one of its two real connections, are on IPv6. The leak scanner reads the IPv6 header by itself, and does not walk extension headers:
no site sends one, so whatever follows counts as payload, in which any match is a violation.

Half of an application's leaks name its twin, which the lab lists in `hidden_addresses`. In binary a twin holds the four bytes that the scanner already sought.
As text it does not, so the scanner also reads the two groups behind `2002:` and `ffff:`.

The flood's mark used the IPv4 identifier, which IPv6 lacks. It now uses the source port, in both families.

## Left out

The backhaul is IPv4. Neighbours do not take Flowspec for IPv6. A client keeps its family when it retries, so
`tests/faults/test_ipv6.py` has the retry over the other one. The churned rules are IPv4, and `seawall-lab model` ignores both keys.
