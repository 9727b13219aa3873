# Budgets that held only at 1:1000

## The problem

The lab scales packets down a thousandfold, and the filter's tables not at all, so no scenario could fill one. I listed every constant on the packet's path
([below](#every-budget)), and gave the native filter 67 million frames a second of virtual time with clean clients among them. The clock moves in steps of 4 ms, as in XDP,
and all cores write the same tables. The benchmark was written first, and run on the filter as it stood.

| Flood | Counted | Before | After | By which change |
| --- | --- | --- | --- | --- |
| SYNs from everywhere, with a quarter of the limit | Clients answered at once | 73.6% | 100% | Own meters |
| SYNs from 12,000 networks | Other clients answered at once | 89.3% | 99.95% | Own meters |
| 20,000 bots' connections, under strain | Other clients' segments lost | 26% | 0.4% | Own meters |
| None; 13,000 connections a second from one /24 | Answered at once | 17% | 100% | Refunds |
| SYNs in the clients' names | Answered within 3 s | 1.6% | 99.3% | The notes and their hash |
| SYNs at port 22 | Packets a second to the kernel | 67 million | 200,000 | A limit on all strangers |

## Meters

Senders shared 65,536 meters by hash. A client that shared a heavy sender's meter was limited with it for as long as the flood lasted.

| Option | Verdict |
| --- | --- |
| More shared meters | Not built. 20,000 bots still spoil 2% of a million |
| Two or three rows, limiting only when all are over | Not built. By calculation two rows leave 7% of clients with those bots, and each row is a cache miss |
| Meters with keys, evicting the least indebted and forgetting its debt | Not built. Five heavy senders in a set of four would keep resetting each other, and escape |
| The same, with the newcomer inheriting the debt | Chosen |

What makes a keyed table possible under forged sources is that an idle meter holds nothing. 67 million packets a second keep at most 33,500 senders in debt
at a limit of 2,000, however many addresses they use. The 0.05% that is left is about the share of clients that fall into one of the 12,000 networks by chance.

The table is 4 MB, so it would have added a cache miss to every SYN. A network is therefore charged sixteenfold for one SYN in 16 until it has used a quarter of its burst. From then on
a mark in a 16 KB table has all its SYNs metered. A serial number goes into the draw, or a flood could repeat one SYN that is never sampled. The price is a first burst that varies by
about 5%; the sustained rate is exact. This also replaced the batch filter's own scheme of paying for SYNs in advance.

## Carrier NAT

The limit on answers is against reflection, and an answer that led to a handshake was not reflected. So it is refunded. A larger default would have raised reflection by as much,
and a list of known NATs needs upkeep. Refunds stop at eight times the limit, because a host inside the network can replay its own handshakes, and because the limit was also
all that bounded the connections of a /24 of bots.

## Repeated SYNs

To know a SYN again after a second, a second of the flood must be remembered. I found no way round that.

| Step | Answered after 1 s | After 3 s |
| --- | --- | --- |
| 524,288 notes, one place for each | 1.6% | 1.6% |
| 100 million notes, 16 to a line | 19% | 20% |
| The same, with the hash mended | 93.1% | 93.9% |
| 134 million notes | 98.6% | 99.3% |

The second row was a surprise. The SYN's hash was taken of the flow XOR the shifted sequence number, which left one /24 only 2^32 values. At 5.6 million SYNs a second,
chance repeats alone were five times the second allowance. No test at the lab's scale could have shown it.

A third try adds little, since it comes 2 s after the second, when most notes have been overwritten. So the table must be large enough for the first. Notes of 16 bits would halve it,
but by calculation their false matches would use up the allowance. The cost is 512 MiB at the largest site, and a flood that sends each SYN twice still defeats it. Only
answering every SYN would help then, which gives up the bound on reflection.

Preferring SYNs whose TTL and options match the network's past handshakes was considered and not built. An attacker can copy both.

## Forged handshakes

They hold as they were: 430 a second take 3% of one gateway's connections and 3% of the flow table, and only if they bear data. I first assumed that the proxy gives up on such a client
after 10 s. It waits 75 s, and the benchmark now takes that constant from the proxy.

A guess on the ports of an open connection used to end it, so whoever knew a client's address and port needed only 2 million packets. Holding the guess until it
answers a probe is not enough, since the same packet sent again passes for the answer. Only the old client can show that it is still there. So it is probed, and any packet
that surely is its own spends the guessed cookie. The cost falls on a client that vanished without a word and dials from the same port: about 0.6 s.

## The lab

On time, in pairs on one 8-core machine each. The lab fills none of these tables, so no gain was expected.

| Scenario | Before | After |
| --- | --- | --- |
| `mission`, seeds 1 and 2 | 99.15, 98.71 | 99.11, 98.69 |
| `faults-handshakes`, seeds 1 and 2 | 62.00, 59.91 | 62.00, 59.58 |
| `forged-clients`, seeds 1 and 2 | 87.01, 98.18 | 87.31, 98.46 |
| `forged-clients`, seed 3, in eight and nine runs on four machines | 96.6 to 99.4, mean 98.6 | 96.3 to 99.4, mean 97.9 |

The last difference is two or three requests a run, and 1.7 standard errors. I found no cause for it. The lab's wire was short of CPU in all those runs, and eight were marked invalid.

## Every budget

Every table and rate of fixed size between a site's uplink and a gateway's connection, against the full load: 900 million packets a
second over 60 sites, 67 million at the largest, 4 million flows on six gateways, and 13,000 new connections a second. The lab runs at 1:1000
and fills none of them.

### In the filter

`build/bin/bench-filter budgets` gives 67 million frames a second of virtual time to the natively compiled filter, with its default limits. All 13,000 connections
a second arrive among them. Clients repeat a SYN after 1 s and 3 s. Nothing is sent.

| Budget | Size | The flood | Result | When it is full |
| --- | --- | --- | --- | --- |
| SYN meters | 262,144 | SYNs from everywhere, at a machine that has a quarter of the limit | All clients answered at once | Four senders at their limit share a set, and a fifth is limited with them |
| | | SYNs from 12,000 networks | 99.95% of other clients answered at once; 2,000 answers a second to each of those networks | |
| Answers to one /24 | 2,000 a second, and 16,000 refunds | None, and every client is in one /24 | All answered at once | Clients repeat their SYN |
| Notes of deferred SYNs | 2 s of `capacity_mpps`, up to 134 million | SYNs in the names of the clients' 12 networks | 98.6% answered after 1 s, and 99.3% after 3 s | A SYN's chance of being noted falls in proportion |
| Meters of flows, addresses and handshakes | 262,144, which no forged packet reaches | Packets on 20,000 bots' connections, with the limit halved ten times | Other clients lose 0.4% of their first segments, all to the next row | As for SYN meters |
| Recent handshakes | 16,384 | Guesses at a cookie, with the daemon 10 ms behind | 0.3% of first segments lost | The second segment of a hello is sent again |
| The cookie's MAC | 21 bits | The same | 30 forged handshakes a second | See below |
| Strangers at the host | 200,000 packets a second | SYNs from everywhere at port 22 | 200,000 a second reach the kernel | Only trusted sources get in |
| Flows | 4.8 million, and as many of gone gateways | | See [the figures](../../measurements/figures-by-part.md#connections) | Closed flows give way, and then SYNs are refused |

### Forged handshakes

The whole flood guesses 430 cookies a second. `build/bin/bench-forgeries` aims them all at one site and one gateway shard, on virtual time,
until their number stops growing. A real client connects every 5 s, and was served each time.

| The forged segment | Connections at the gateway, of 1 million | Entries in a site's flow table, of 4.5 million | Packets sent for each | Cores |
| --- | --- | --- | --- | --- |
| Bears no data | 2,600, waiting silently | 1,800, at that site | 38 | 0.01 |
| Bears data | 32,250, each for 75 s | 142,000, at every site | 13 | 0.01 |

That leaves out the proxy and admission. If the data is a TLS hello, each also costs a handshake, or 0.11 cores in all, and the certificate is sent to
the forged address. A guess that hits the address and port of a living connection is dropped once that connection answers a probe. It ends the connection only
if it is repeated and nothing comes from the client for 0.5 s.

### Elsewhere

These are calculated from their sizes, and were not filled in a test unless the row says so.

| Budget | Size | Needed | When it is full |
| --- | --- | --- | --- |
| A queue from the filter to a forwarding thread | 8 MiB | 5,000 full packets, or 60,000 bare ACKs | `daemon_busy`, and heavy senders are held back |
| Handshakes of one address | 1,000 connections a second | 50, if one NAT of 256 addresses had every client | The segment is sent again |
| Provisional entries at a site | 1 million in 22 s | 286,000, if one site took every connection | The flow waits for its gateway to publish it |
| Return paths, for clients behind a route server | The last 200,000 to 400,000 of each thread | 300,000 over all threads at the largest site | The reply takes the link's usual way |
| A tunnel's replay window | 8,192 packets for each pair of lanes | Over 8 ms of reordering at 1 million packets a second | The late packet is lost |
| A gateway's queued directory snapshots | 64 MiB | About 11 MB for each starting site | Sites take turns |
| Probes for a dead gateway's idle clients | 2,000 a second at each site | 5.6 s for a round of 670,000 at 60 sites, but 56 s at 6 | Rounds take longer. Active clients are reset at once |
| Probes for a dead shard's clients | 10,000 a second | 10 s for a round of 100,000 | The same |
| Silent handshakes | A quarter of `max_connections` | 2,600 forged ones, measured above | The client's first data brings its cookie again |
| Spent cookies | 3 million under one key | 2.5 million, with every forgery | The key turns after 100 s |
| First packets that wait for their flow to be published | 16,384 for each shard | A few milliseconds' worth, unless the supervisor is paused | TCP sends them again |
| Stall probes and nudges | 10 a second for each connection, and fewer while sites are congested | Measured in [the figures](../../measurements/figures-by-part.md#connections) | Known stalls come first |
