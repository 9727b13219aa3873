# Overload when one role is short of CPU

## The problem

At full size, sites that were short of CPU took the rate from 15,800 requests a second to 9, and nobody knew why. A shard that had been overloaded came back slowly,
and reset handshakes that it had acknowledged.

`bench-gateway --only slow-site,slow-shard,slow-supervisor,slow-voter,storm` shows these at small size. One role shares a core with a busy loop, which leaves it 1 to 33%.
The load rises to a peak, doubles for 20 s, and falls to 80% of the peak. The first 4 s of the overload are not counted.

All runs had 4 or 5 cores of a busy virtual machine, whose speed changed by up to a factor of two within a minute. A share of an earlier peak is therefore rough, and can pass 1.
"Before" is commit `cdcda87e`. The later programs also have other savings of CPU.

## A site

It answered nobody from 2 s into the overload, and still nobody after the load had fallen. Its lease was never the cause.

1. Late acknowledgements made the gateway take the link for full, so it probed and nudged every connection. The site spent all its time sending 12,000 such packets a second, with 17 MB more in its socket.
2. A turn read 512 datagrams of many frames each, which took 2 s, and then 512 packets from clients.
3. Those had waited over 0.5 s and were dropped, but counted towards the 512. No fresh packet was ever reached.

| | Share of the peak at twice the load | Share answered 10 s later |
| --- | --- | --- |
| Before | 0, and 0 in a run that was cut short | 0 |
| Drops do not count towards a turn, and late data is dropped while acknowledgements pass | 0.01 | 0.01 |
| The site also tells the gateways to stop probes and nudges, and refuses SYNs | 1.09, 0.89, 1.25, 1.04 | 1.10, 1.00, 1.08, 1.07 |

The last two changes were not measured apart. Two further runs gave 0: other programs had the same core, and left the site about 1% of it. Waits were over 1 s before any overload,
and the filter drops all that has waited 0.5 s.

## A shard, and a storm

`Valve` replaces a door that widened by 6% a tick, and sites use it too. A shard foretells a handshake's wait from the queue's length and pace, and decides before it acknowledges a byte.
Before, it reset those that had waited 1.2 s, and their backlog also refused the requests of heavy sources.

| Each on top of the last | Share of the peak at twice the load | Share answered 10 s later |
| --- | --- | --- |
| Before | 0.75, 0.81, and in turn with the last row 0.42, 0.89, 0.74 | 0.67, 0.78, 0.58, 0.81, 0.91 |
| The valve, and deciding once | 0.60 | 0.97 |
| Handshakes give way to requests for 0.8 s | 0.82, of a peak that was found too low | 1.03 |
| Refuse and close from 0.4 s of lateness, not 0.2. Regulars still passed the door, and 3,000 a second were reset | 0.76 | 0.96 |
| Regulars are held to the door | 0.71, 0.67, and 1.94 of a disturbed peak | 0.77, 0.83 |
| Handshakes are served in runs of 4 ms while no request waits, and their queue is cut at 1 s under lasting strain | 0.92, 0.77, 0.98 | 1.00, 0.94, 0.86 |

We first blamed the valve's tuning, and then the machine's noise. But with one handshake a turn, handshakes got about a fifth of a half-loaded shard, and the spare time went to turns of tiny batches.
In a model of the queue, an integral gain of 1 lost up to 9% once the door took 0.5 s to act, and 0.5 lost nothing.

| A storm, three runs of each in turn | Before | After |
| --- | --- | --- |
| Failed requests of open connections | 68, 62, 2,332 | 0, 0, 0 |
| Added to their p99, in ms | 102, 11, 3,372 | 23, 59, and a p99 of 273 after a disturbed start |
| Newcomers that were reset | 2,084, 884, 2,519 | 594, 626, 1,062 |

## A general surge

A gateway answered 0.51 to 0.57 of its peak from 4 to 9 s into twice the load. We guessed that it closed too many connections because it goes by the wait at the head of its queue, which is a second old.
That was half of it. We printed one shard's counts at each tick, with 20,000 connections. We have no profile by function, since our one recording missed the overload.

1. When all clients double their rate, all are beyond their history, and so all are heavy. Two late ticks cut off every heavy weight, and the shard refused and closed every request. Few reached the gradual rule for light ones.
2. It went on refusing for 2 s after the backlog had gone, and only 1,250 connections were left. Winning the others back took most of the core, at 1,000 to 1,600 handshakes a second.

Closing on the fast path and gathered handshakes were suspected too. We did not test them, since the trace explained the loss. With `--seconds 2` the clients have a longer history and the window is later, and the old code answered 8,800 to 10,400 a second on one core.

A wait that grows by g seconds a second means that the share g of the load is too much. A shard now closes that share of its connections, and a tenth of the rest. It credits each closing until it can show in the wait.
It also refuses a heavy source only while work waits.

| One shard on a busy machine, one or two runs each | Connections left of 20,000 |
| --- | --- |
| Before | 1,250 |
| The limit on closings, for light sources only | 1,760 |
| For heavy sources too, counting a refusal as half an answer, and no refusals without a backlog | 5,400, 3,200 |

We then dropped the discount for refusals, because the wait kept growing while everything was refused and closed. We also tried to lift the limit once requests wait 1 s, for fear of streams that share a connection.
A model of the queue reaches 1.3 s at twice the load, and then closed everybody. So streams and guests are simply left out of the limit.

The final code ran beside the old on a quiet 32-core machine, 14 cores each, and the two swapped cores after each run. Each had two shards, 40,000 connections and 16 sites, and found its own peak.

| Three runs | Before | After |
| --- | --- | --- |
| The peak that was found, in requests/s | 15,000, 14,000, 17,000 | 15,500, 20,200, 18,100 |
| Answered from 1 to 4 s, in requests/s | 1,300, 24,200, 2,700 | 4,100, 23,700, 7,400 |
| Answered from 4 to 9 s | 7,700, 23,100, 11,700 | 11,700, 22,600, 14,500 |
| That, as a share of the peak | 0.51, 1.65, 0.69 | 0.75, 1.12, 0.80 |
| Handshakes in those 5 s | 10,000, 2,700, 11,000 | 5,800, 5,700, 7,100 |

The second pair could carry about 23,000, so the old code's peak was found far too low and it was hardly overloaded. The two changes were not measured apart, and the starved shard was not measured again.

## The lab on full cores

`quiet.toml` with 7 sites, 3 gateways and no rule changes filled 4 cores at 6,000 requests a second, and was 99.9% on time. At 13,600, one run each:

| | Answered | Requests/s | Half-accepted | Late refusals |
| --- | --- | --- | --- | --- |
| Before | 22% | 2,674 | 29,913 | 183 |
| Without the runs of handshakes, twice | 30%, 33% | 3,562, 3,964 | 0 | 1,672, 893 |
| With them | 54% | 6,663 | 0 | 457 |

The clients' retries took up to 1.5 of those cores. Late refusals rose, probably because a handshake that would have been reset is now served late.

## Still open

- **A supervisor with about 1% of a core stops all service.** At half of that, the site's log showed it declared dead, and its connections reset. At 1% it answered 0.21 of the peak, and recovered within 10 s.
  Its shards were healthy, so their packets could count as signs of life. Its own lateness does not reach the door either.
- **Starved voters have no clear peak**, since their batches grow. Two runs answered 1.8 and 1.6 times the peak that was found, but the second refused every request for 8 s.
- **The planner was not told,** until [a later change](relieving-a-site.md). Lowering the site's `capacity_pps` to what it carries would do that. But a flood's packets cost far less than clean ones, so the planner could withdraw a sound site. It needs a separate capacity for clean packets.
- **A general surge still misses 90% in its first seconds.** Heavy sources are refused all together until the backlog is gone, and the door then opens so wide that returning clients can cause a second backlog.
  Refusing only the excess share of the heaviest weight, and starting the valve narrower, are untried. So is a limit on closing HTTP/2 connections, which needs a request to name its connection.
- An overloaded site halves the limit on each source ten times even if no source is heavy, and takes 20 s to restore it.
- A gateway that is full of pools still resets further handshakes, and cannot count the time that a request spent at a site.
