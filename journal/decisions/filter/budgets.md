# Budgets that held only at 1:1000

## The problem

The lab scales packets down a thousandfold, and the filter's tables not at all, so no scenario could fill one. I listed every constant on the packet's path
(docs/internals/budgets.md), and gave the native filter 67 million frames a second of virtual time with clean clients among them. The clock moves in steps of 4 ms, as in XDP,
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
