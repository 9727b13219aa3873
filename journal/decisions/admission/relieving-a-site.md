# Relieving a site that is short of CPU

## The problem

[At full size](../../measurements/full-size.md#why-the-busiest-site-refused-syns), a site that dropped 18% of its packets as late went on to refuse 99% of SYNs. Handshakes were 2% of its packets, so that gained nothing.
Its slowest thread decided for all, and the planner did not know. [The earlier work](shortage-of-cpu.md) describes the valve and the benchmark.

## Which SYNs to refuse

| Option | Outcome |
| --- | --- |
| A fixed least opening | Ruled out on paper. A storm of reconnecting clients needs a nearly closed valve |
| Refuse only while handshakes are over 4% of the packets | Alone, it would go on adding connections to a site that drops most of its data |
| **That, and at least the share that the thread drops of packets** | Chosen. In `SlowSite`'s model of the full-size case, 18% are refused, and a storm is held steadily to 4% of the packets |

The 4% is a judgement, and was not tuned. The filter now works out which queue a SYN's flow would use, and applies that thread's share. A client that tries again has a new port, and so may reach a thread with time to spare.
A mean over the threads would have been simpler, but would refuse clients of sound threads and spare the starved one little. The price is one more hash for each SYN, which we did not time.

## Telling the planner

A site reports how much of its clean load it drops as late. `Shortages` turns that into a capacity for clean traffic, which the planner holds against a site's clients and not against its flood.
Lowering `capacity_pps` would have confused the two. Four things keep it steady.

- A site must drop over 5% for 15 s on balance.
- Nothing is done while other short sites carry a quarter of the remaining traffic, nor for 30 s after. We weigh sites by traffic because an idle site never looks short, even on a machine with no CPU left.
- No site is assumed to carry more than some site lately has. Otherwise any empty site would look like a cure.
- No more is moved until routes have settled, and the usual hold-down doubles at each relapse.

These figures are from the model in `ShortOfCpu`, with four sites. One is offered 40 Mbit/s and the others 20. It has not been tried on a running mesh.

| Case | Outcome |
| --- | --- |
| The busy site can carry 24 | One change after 16 s ends all loss. The baseline returns 5 minutes later |
| It stays so for an hour | 7 decisions, and loss in 136 s of the 3,600. We had expected 64 s, but each relapse waits 40 s for routes to settle |
| Every site can carry 24 | 7 decisions in an hour, all on one link. Loss falls from 16 Mbit/s to 8 |
| Three sites starve together, or one does for 10 s in every 20 | No decision |

Like any overload, a lasting shortage counts as an attack until the hold-down ends, and so turns on upstream policers.

## A collapse that was still there

Our first run of `bench-gateway --only slow-site` with these changes answered 3% of the peak and never recovered, and we blamed the wider valve. Then the old code did the same.
The earlier entry put two such runs down to other programs on the core. But the site in our collapsed run had its usual 6% of a core.

That entry names a cause that was never removed: a turn reads 512 packets of the mesh, each with up to about twenty frames. Clients' packets go stale meanwhile, acknowledgements too, so gateways send more again.
A forwarding thread now ends its turn after every 1,024 frames. We inferred this cause from the code and the cure, and did not trace a collapse.
A limit in time was ruled out on paper, since a starved thread would then send hardly any replies.

Each cell has the share of the peak answered at twice the load, and the share answered 10 s after it fell. All ran on three cores of a very busy machine, so a share can pass 1.
All but the first run of the first two rows had `--rate 1500`, which shortens the climb to the peak.

| Each on top of the last | Runs |
| --- | --- |
| Before | 1.44 and 1.08, **0.03 and 0.05**, **0.01 and 0.02**, 0.70 and 1.22 |
| The changes above, in turn with that | **0.03 and 0.04**, 1.08 and 0.90, 0.55 and 0.94, **0.43 and 0.18** |
| The same, in turn with the last three below | **1.20 and 0.08**, 0.70 and 1.26, 1.22 and 1.56 |
| Turns of 1,024 frames | 1.43 and 1.10, 2.08 and 1.02, 1.43 and 1.12, 1.22 and 1.06, 1.33 and 1.14, 0.93 and 1.14 |

While it coped with twice the load, the old code refused 1,200 to 2,700 SYNs in each 2 s of the last ten seconds, and completed 20 to 56 handshakes. The new refused 113 to 140, and completed 158 to 242. That is one run of each.
The old code also answered more by then, 2,300 to 3,200 requests a second of 3,512 against 1,900 to 2,300 of 3,013. Its peak was a sixth higher too, so we cannot say what the wider valve costs.
