# Several machines at one site

## The problem

A site was one machine. Losing it blackholed its clients for the 5 to 30 s that routes take, and the largest site must filter
67 Mpps. Behind a router's ECMP, BFD can drop a dead machine in a second, and no route beyond that router need change.

A site holds nothing that a connection needs, so the packet's path did not change at all. A rehash is a route move that happens at once.
The work was in making several nodes act as one where they must: announcements, capacity and limits.

## Decisions

**Every machine is a whole node.** The other design had one machine lead the site, hold its lease and relay the streams. That puts an election
on the path that is meant to survive a machine's death, and makes one machine's rules the proof of another's. With a lease for each, promise 2
needed no new argument.

**One capacity for all of a site's machines.** ECMP spreads evenly, so only the weakest counts, and a key for each machine would promise what routers do not
do. The links' capacity is separate, since it does not shrink when a machine dies.

**The leader merges reports before the scheduler sees them.** The planner, its state and its stored form still know only sites. A silent machine is
dropped after 1.5 s and not after a site's 3.5 s: by then BFD has moved its load to the others, and its last report would count that twice. Shaping uses
the configured capacity, so that a baseline does not remember a machine's absence.

**Machines hear of each other through the gateways.** Limits must be divided by the number in service, and announcements must agree, or the
router sends everything to the one machine with the shortest path.

| Design | Why not |
| --- | --- |
| Divide by the configured number | With one of four left, a site would enforce a quarter of every limit |
| The leader sends the number | It goes stale when the controllers are lost, and so does a machine that missed the last orders |
| Sessions between machines | Sites would have to listen, on hosts that a flood can reach |
| Gateways forward each machine's word to its siblings | Grows with the square of the site's size |

So each gateway keeps the last word of each machine for 2.5 s, and answers it with a summary: one datagram each way, each second. Orders are taken only when
most gateways name the same, which is the trust that a lease already asks for. Shares by demand were not built. A flood has many flows and spreads
evenly, and an equal part errs towards strictness.

**The lab's router rehashes as badly as it can**, by a plain modulus, and follows only the shortest paths. Judges treat each machine as they did a site. A first
draft attributed a move to the latest event at either *machine*. A sibling's death deals everyone's flows anew, so such moves went to some old event, and
connections opened since were left out of the share that must survive. Causes are now matched by site.

## What it costs

Every machine has a session with every gateway and controller, so 60 sites of 4 cost them what 240 sites would. The question was whether to relay the
streams inside a site.

| On 8-core virtual machines | 60 machines | 240 machines |
| --- | --- | --- |
| A gateway in a quiet mesh: cores, and KB/s sent | 0.14, 155 | 0.24, 467 |
| A gateway under a flood, with 50,000 rule changes a second | 0.22, 575 | 0.45, 995 |
| The directory at full size, from one gateway: cores, and Mbit/s | 0.21, 38 | 0.35, 147 |
| The leader's rule stream at 50,000 changes a second, in Mbit/s | 130 | 460 |

The first row is `bench-control`'s mesh, and the second is `machine-loss` against `mission` with `sites.machines=4`. The larger meshes ran on four
hosts: on one, 240 machines took 134 s to come up and then served nobody. The lab scales the churn of connections down, so the third row is a benchmark
of its own, with real sessions over loopback. There the sender also pays for delivery. Its runs ranged from 0.21 to 0.28 and from 0.35 to 0.43 cores.

Before measuring I set the bar for the directory at a quarter of a core and 250 Mbit/s. **The larger mesh misses the first.** I still did not build the relay. It would save about
0.15 of a core and 110 Mbit/s at a gateway that needs several cores for its requests, and would make each machine's flows depend on a sibling just when
one has died. It becomes worth building at about 500 machines, going by these two points, and first for the leader's rule stream. One more cost grows with the mesh: a new connection waits
up to 0.1 ms for each machine before its first reply, so 24 ms against 6.

A profile showed the transport visiting every peer with unacknowledged data at each wake-up. Once it skipped those that had nothing due, I tried keeping them in a heap.
That gained nothing (0.39 cores before, 0.42 after), so it was dropped. Over long paths more peers wait at once, and that case was not measured.

## The scenario

On time in `scenarios/machine-loss.toml`, with the worst 5 s. No run lost a connection or changed a route.

| | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| One 8-core host | 99.80 (98.3) | 99.64 (97.5) | 99.91 (98.9) |
| The same, on a later commit | 99.85 (99.0) | 99.38 (96.6) | 99.83 (98.6) |
| Two hosts | 99.93 (98.8) | 99.87 (98.2) | 99.93 (99.0) |

Seed 2 misses 99.7% on one host. It was already late before the first fault, and the lab reported its cores full, for 157 s in the worse run: 60 daemons, the flood and the
lab's own wire share them. The first row's programs gave it 99.87% on two hosts.
