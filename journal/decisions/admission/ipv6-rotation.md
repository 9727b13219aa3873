# An attacker with a whole /48 or /32

## The problem

Admission knew an IPv6 client by its /64. A /48 holds 65,536 of those and costs nothing, so every limit on a source could be dodged by taking a new
one for each connection. By reading we found two more faults: a ban made a rule for the first address of the /64 alone, and closed only that address's connections.

## Options

| | Why not, or why |
| --- | --- |
| Count every /48 as one source | Not built. It does nothing for a /32, and a hosting company gives each customer a /64 of one /48, so a merchant would always share its history and its bans with strangers |
| Weigh each request at /64, /48 and /32, and take the worst | Not built. It triples the work of every IPv6 request in peacetime, and each limit on sockets, places and uploads would need three counts |
| Rely on the trait `network`, which is the /32 | It helps more than we had guessed, as the table shows. But it bans nobody, evicts nobody, and blames a whole provider for one /48 |
| **Pool the strangers of a network that has many** | Chosen. Only the mapping from address to source changes, so every limit, ban and report applies as it is. Clients with a history are left out, and a /32 is pooled only in a surge |

## Figures

`admission_tests --gtest_filter='From/RotatingFloods.*'`, on virtual time and one seed. Customers ask for 83% of the caps, and 40% of shoppers are in eight IPv6 /32s.
Bots copy shoppers exactly, ask for 2.5 times the caps, and take a new /64 each time. Merchants got 100% throughout.

| Bots are in | Shoppers on time, with traits alone | With pooling |
| --- | --- | --- |
| A /48 of their own | 99.9% | 100% |
| A /32 of their own | 100% | 100% |
| A /48 of a customers' provider | 95.7% | 100% |
| All of such a provider's /32 | 95.3% | 95.9% |

In the last case nothing tells that provider's new shoppers, a twentieth of all, from the bots. Pooling's larger gain is not in this table:
without it, the tests of a ban and of evicting a hoard of connections fail outright.

## What we got wrong

The first version pooled only on a surge of strangers. On a running mesh, a flooder that changed its /64 about once a second stayed below that
threshold, and one that moves on only after each ban is slower still. So the third ban within a few minutes now pools the /48 too.

The lab then showed that a /48 must not have a usual rate at all. On 6 sites at 1:4000, five bots opened 10 connections a second each, which was under the
threshold at each of six gateways, and would have become usual anyway. Now the fifth stranger pools a /48, whoever owns it, so a carrier's counts as its NAT does.

| One run each, on three busy cores | On time | Bots' requests that reached the application |
| --- | --- | --- |
| IPv4 bots, on fixed addresses | 96.0% | 235 |
| Rotating bots, pooled on a surge | 90.0% | 462 |
| Rotating bots, pooled from the fifth stranger | 94.1% | 394 |

So rotation still gains something at this size. We think that is because each gateway gives each /48 its first four strangers, but have not tested it.

Then the pool went unbanned in our test, because one of the flooder's own /64s had been served while there was room, and counted as a neighbour whom a rule would hit.
We kept that. The pool still gives way as a flooder, and a gateway cannot tell that /64 from a customer.

## Limits

- A /32 is never banned, since it may be a whole provider.
- The proxy's budgets of memory and the flow table's shares go by the /48, always. Against a /32 they do what they do against 65,536 IPv4 addresses.
- A gateway believes a /32's strangers of its first 30 s, if there is room then. If there is none, it pools every large provider. Later, a rate that creeps up for an hour becomes usual.
- Each gateway finds its pools by itself.
- A pooled client earns no history of its own. So a new merchant in a /48 that is always full of strangers shares their source, unless it is one of the `partners`.
