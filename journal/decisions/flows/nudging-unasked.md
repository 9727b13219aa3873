# Nudging without asking first

The deadline of 4.1 s, the rule for trickles and the changes to the checks are superseded by [survival before the reset](survival-before-the-reset.md). [The merge](../project/merging-the-two-lines.md) kept the nudges, and narrowed who gets them.

## The problem

With steering off, 7 of 11 runs broke a promise. [One deadline](stall-deadline.md) of 4.1 s had lost too many moved connections, so those got 20 s, and then
hung clients that wait 10 s. We traced each broken case of seed 101 to its packets.

| Broke | Cause | Remedy |
| --- | --- | --- |
| 9 hangs in `moves` with 10 s, and 14 with 30 KB | In all that we read, the 20 s | One deadline again, and the rest of this page |
| 26 late resets in `moves` with 30 KB | A client that BBR had paced to a trickle, reset after those 20 s | The same |
| Late resets after 5.1 to 7.7 s, here and on later seeds | The trickle's clock began late or restarted, at a segment with PSH or on the bytes of the request before | It runs from the request's first segment |
| 1 hang with 30 KB, on seed 103 | Every segment came in order after many tries, so no gap showed, and BBR then sent nothing for 17 s | A write that is cut off counts as a trickle, gap or not |
| 8,783 needless refusals in `full-link` with 30 KB | Closed flows had filled the flow table | [They give way](closed-flows.md) |
| Excess "kept waiting" for up to 19 s, and a half-accept that hung | The checks | [Below](#three-errors-in-the-checks) |

## The idea

The gateway used to probe a doubted flow until it answered, and nudged it only once the answer showed a gap. But a probe's answer crosses the same full link as the request.
At 90% loss it takes ten probes to learn that a request is missing, and ten nudges would have brought the request itself. Worse, the answer is the "next packet" from which a reset is due in 5 s.

A nudge needs only the client's next sequence number, which the gateway has, and does nothing to a client with nothing to repeat. So a flow that may be cut off is simply nudged,
and probed only now and then to see if it still needs that. A request of one segment is then tried three times a second for as long as its client waits, and its first packet to arrive completes it.

This does lower `hung_strict` partly by hearing less: a timeout with no packet arriving is excused. So the shares answered, below, are the fairer measure.
The price is that idle clients get soft errors too, which one that has set `IP_RECVERR` sees.

## At full size

`bench-full-links` runs the real `StallWatch` on virtual time, in 42 shards with 670,000 modelled clients. Two in five are behind links that lose 85%, 15% move unseen, and all wait 10 s.
We built it once against the earlier code, with its budget divided among the shards.

| | Answered, behind full links | Hung | Packets a second from the busiest site, for six gateways | Cores, before sealing |
| --- | --- | --- | --- | --- |
| TCP alone, by reckoning | 62% | | 0 | 0 |
| Probe, then nudge | 94.3% | 77 | 256,000 | 0.3 |
| Nudge unasked, through the flow's own site | 99.4% | 0 | 230,000 | 0.7 |
| Through all sites alike | 99.4% | 0 | 130,000 | 0.7 |
| And probe the nudged every 30 s, not 10 | 99.5% | 0 | 127,000 | 0.6 |

The third row was an accident: the model's site numbers made the watch take them all for understudies. The budget had followed `max_connections`, which each of 42 shards would have spent in full. It now follows a shard's own flows.
The model's requests have one segment, its way out loses nothing, and its timers are all 300 ms.

## With real packets

One run each at 1:1000, on 8 cores, with the kernel's TCP at the gateway. Steering and admission changed between the columns too, and each run moves different connections.

| Seed 101 | Before | Nudging unasked, one deadline |
| --- | --- | --- |
| `moves`, static, 10 s: hung; by the strict count; answered | 9; 281; 97.5% | 0; 145; 97.0% |
| `full-link`, static, 10 s: by the strict count; on time | 1,608; 13.2% | 1,071; 15.1% |
| `moves`, static: on time; moved and lost | 85.7%; 11 of 2,279 | 87.8%; 20 of 2,167 |
| `mission`: the same | 98.7%; 0 of 1,644 | 98.7%; 0 of 360 |
| `moves` | 96.5%; 0 of 3,301 | 96.8%; 0 of 2,524 |
| `faults-handshakes` | 59.3%; 2 of 832 | 59.6%; 1 of 798, and later 64.4%; 3 of 495 |
| `lossy-moves` | 75.7%; 2 of 1,221 | 76.7%; 11 of 1,238, and later 75.9%; 7 of 1,159 |
| `overwhelmed` | 89.9%; 12 of 2,052 | 90.8%; 21 of 2,377, and later 88.7%; 6 of 1,825 |

The later runs also nudged unheard handshakes and probed the nudged less. We did not measure those two apart. [The benchmarks](../../measurements/earlier-figures.md#the-shipped-scenarios) have three more seeds with steering off.

**`lossy-moves` is worse by about half a point of survival.** Seven of its 11 were still in their first exchange, mostly clients without timestamps that had repeated their SYN. Those have no round-trip sample, so their timer is 1 to 3 s whatever we send.

We also built the new nudges with 20 s kept for a moved flow with a gap.

| `moves`, static | One deadline | 20 s after a move |
| --- | --- | --- |
| 30 KB, seed 103: hung; moved and lost; events under 95% | 0; 726 of 2,536; 4 | 13; 446 of 2,620; 3 |
| 10 s, seed 104 | 0; 367 of 2,235; 0 | 0; 364 of 2,249; 0 |

So waiting saves some large requests, but keeps neither half of the promise. One deadline keeps one.

Eight runs were repeated with the gateway's own TCP and the last change to trickles. `mission` with 30 KB had no hang or late reset on seeds 103 and 105, where it had had one of each. `lossy-moves` was 72.0% on time and lost 6 of 1,124;
we did not find why it fell. `moves` with 10 s had the false hang of the ICMP error below, and `full-link` with 10 s a true one on seed 51.

## What is left

| Left | Why |
| --- | --- |
| Too few survive with 30 KB | Each of 23 segments must get through in about 13 tries. One fails once in 100 at 70% loss, and once in 8 at 85% |
| Too few survive with 10 s | A request can spend most of that at a dead site, and the rest on a link that loses 93%. Those that we read were tried three times a second throughout |
| Too few survive at 96% loss, with any client | Most that were lost were never heard after their SYN. Only state for each SYN could reach them |
| `hung_strict` with 10 s | All but 5 in the three seeds gave up within 5 s of a step forward or of first being heard. Three quarters or more of such timeouts had never had an answer: SYNs and the first segment had used their time, which a gateway cannot see |
| That hang | The answer was too big for a small path, and the errors were lost. The client was heard once, 0.24 s after its request, and a packet so soon may have crossed the answer. Segments were still too big 4 s later; why they had not shrunk is not known |
| A rare late reset | BBR held a request back for 5 s, and a bare ACK arrived meanwhile. The gateway cannot tell that from an idle client |
| Waits over 2 s, and an unused cap, with 30 KB | Not traced. Those runs filled their cores |

## Looking for more tries

Everything left comes down to the client's shortest timer, 200 ms and a round trip. We went through what we know of Linux's sender again, and built none of these.

| Way to draw a retransmission sooner | Why not |
| --- | --- |
| RACK | It needs a later segment to arrive, and after a timeout only the first is sent |
| Acknowledging a byte at a time, so that each partial ACK draws one | It needs bytes in hand, and a request's first segment has none before it |
| A zero window, opened again | With bytes outstanding the sender still waits for its timer |
| A longer deadline within the 5 s | Resets already reach clients after 4.4 s in the median and 4.7 s at the 99th percentile |

Three ways to wait longer were weighed, and all break the promise's 5 s.

| Wait longer | Why not |
| --- | --- |
| 9 s, if the first segment heard of a request lies beyond a gap, since the request must then be new | It fits only clients that wait 10 s. It covers 5 of the 23 moved connections that one `overwhelmed` run lost or never opened |
| Until some client is seen to give up | The first to do so hangs, and among millions somebody always has |
| As long as other clients have been seen to wait | That says nothing of this one |

## Three errors in the checks

**A wait was timed from the wrong packet.** Promise 3 bounds how long an excess request waits in the mesh. The check saw no packet after a client's timeout, though a closed socket goes on sending.
In one case all six copies of a request had gone to a dead site, and a bare ACK then reached a live one. The check took that for the request, which came five seconds later. It now follows the socket until the receipt.

**A hang was timed from an ACK that showed nothing.** A client acknowledged the gateway's TLS flight, and then lost two dozen copies of its own. The next arrived 30 ms before its timeout. Since all its bytes had now
arrived, the check counted from that ACK and found a hang, and a half-accept "although the path worked". Had the last copy been lost too, it would have found neither. Until a copy arrives, the rule for lost bytes now applies.
The case still counts in `hung_strict`.

**An ICMP error was taken for a gap.** A "too big" is recorded with sequence number 0, which lies after half of all numbers. One from 51 s earlier made a hang of a request whose every packet
went to a dead site, which the promise excuses.

## A wrong guess

In the history, probes seemed to come in pairs with gaps of seconds, which looked like a starved budget. The recorder keeps a bare ACK that arrives only if the packet before it was lost.

## Who gets what

| Connection | Gets |
| --- | --- |
| Its link is *full*: over 20% of a shard's recent exchanges there needed a repeat, counting each client's silence once, or the site's backhaul loses over 20% | A nudge every 300 ms |
| Its probe has had no answer for 0.5 s | The same, for two minutes at most |
| Its link shows as many repeats, but they may all be one client's | A probe every 2 s |
| Its site has become unreachable or restarted | A probe. If the site is gone, the fast path sends all that is unacknowledged again by another. For 60 s the connection is neither closed as idle nor made to give way |
| Its gateway has woken from a pause of over 2 s | A probe, which also finds those that sites reset meanwhile |
| Any, for a minute after one of those events or a full link | A probe every 10 s, since routes may take it to a full link unseen; every 30 s while it is being nudged |
| It has a gap in its client's bytes | Eight nudges, and then one every 200 ms. While no way in is troubled, they begin after 4 s. One without timestamps also gets them just before an ACK, since it would keep its doubled timer |
| The gateway has retransmitted on it | A probe, unless its link is full, and then one about every second for two minutes. Once the client is heard without acknowledging, or with 4 KB outstanding, one every 200 ms, and the gateway nudges its own kernel |

While no link is full and no site has failed in the last minute, a client gets its first nudge only after 4 s of silence. Every second unanswered probe
leaves by a transit, in case the flow's link no longer leads to its client.

The nudges of the first two rows leave through all sites alike. Each shard watches its own connections, with a budget of 10 packets a second for each,
times its idle share, and sends none while it is over 0.1 s behind with its packets. Known stalls come first, and the deadline holds without any budget.
Past 5,000 a second, or a quarter of a packet for each connection if that is more, a shard's rate is congestion controlled. It rises by a third each second while it is all used,
and falls while over a tenth of the sites are short of CPU or have a queue of 50 ms on their backhaul.
