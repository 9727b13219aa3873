# Getting answers out when the way in is flooded

## The problem

A full-size run without steering had five connections that hung although their whole request had arrived. Their
links lost most of what came in. The lab does not record bare ACKs, so the cause was inferred: the answer's first
segments had gone out, their acknowledgements were lost, and the gateway's TCP backed off as if the way out were
congested.

## What was tried

One site, 1,000 connections and 150 requests a second in the lab, under a UDP flood. Each row is one run on a busy
machine, so differences of a point mean little.

With 58 Gbit/s offered to a site of 40, for 75 s:

| The gateway's TCP | On time | Wait, p99 | p99.9 |
| --- | --- | --- | --- |
| CUBIC, first window of 10 | 83.7% | 11.4 s | 44 s |
| CUBIC, first window of 32 | 84.5% | 6.1 s | 20 s |
| BBR, first window of 32 | 85.0% | 6.0 s | 20 s |

With 130 Gbit/s, for 140 s, all with BBR and 32:

| Also | On time | Answered | Hung |
| --- | --- | --- | --- |
| Nothing | 19.8% | 97.7% | 2 |
| A floor of 1,024 bytes under MTU probing | 19.5% | 98.7% | 2 |
| The floor, and at most 2 s between retransmissions | 19.8% | 98.4% | 0 |

## Wrong guesses

The first guess was CUBIC's window collapsing at a timeout. But the test machine's default was already BBR, so the
hangs had happened with it. The second was MTU probing, which takes repeated timeouts for a black hole and halves
the segment size. A floor did not remove the hangs. Only the cap on backoff did, though two against none is thin evidence.

## The choice

All of them are kept. None moves the on-time share much, because a request that is lost twice on the way in is late
whatever the gateway does. They shorten the tail.

The same runs showed the gateway resetting clients whose handshake had arrived but whose every data packet was lost
for 63 s. The reset was right, since their cookie was about to expire, but it came before the clients' own 80 s.
Keys now last 100 s, and the gateway waits 95.

## BBR's pacing, suspected and not convicted

Before the cap, one answer stalled for 15 s after a short partition, with no loss at all. An adopted socket has no
round-trip sample from its handshake, so its first one can span an outage, which would inflate the retransmission timer and
starve BBR's pacing. With the cap in place, ten partitions in a row with 80% of clients on small paths
hung nothing under either algorithm, on two seeds. The p99.9 wait was 7.5 s for BBR against 5.4 s for CUBIC on one seed, and
4.3 against 4.2 on the other. Under a flood of 110 Gbit/s BBR had 34.8% on time against 33.1%, so it stays.
