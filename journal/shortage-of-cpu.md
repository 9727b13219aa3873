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
- **The planner is not told.** Lowering the site's `capacity_pps` to what it carries would do that. But a flood's packets cost far less than clean ones, so the planner could withdraw a sound site. It needs a separate capacity for clean packets.
- **A shard closes too many connections at first.** It goes by the wait at the head of its queue, which is a second old. The queue's length would show the effect sooner.
- An overloaded site halves the limit on each source ten times even if no source is heavy, and takes 20 s to restore it.
- A gateway that is full of pools still resets further handshakes, and cannot count the time that a request spent at a site.
