# Batching by the round trip and by load

## The problem

[Turns](../proxy/working-in-turns.md) of 0.5 ms, and commits every 2 ms, suit a mesh in one room. Where a claim takes 110 ms they buy a quickness that nobody sees.
In the lab at 3,000 requests/s, three voters took 0.42 of a core in 9,200 wakings a second, of 42 to 49 µs each. Two forwarding threads woke 2,800 times, for 64 µs each.
An idle thread's waking costs 35 to 55 µs on the same machine, so little of that was work.

## Options

| Option | Outcome |
| --- | --- |
| Longer constants: turns of 2 ms, a flush and a commit every 8, the directory every 50 | An earlier throwaway patch. It cut sites by 40% and gateways by 30%, but its p99 was at best 30 ms beyond the claim, and a mesh in one region would pay that too |
| Multiply the sleep instead of the period | Ruled out on paper. A half-busy thread would still wake every 0.8 ms |
| Put all periods on one grid of the clock | Ruled out on paper. Threads would wake together, and each hop would wait a whole period |
| **Stretch each period by the round trip to a majority of gateways** | Chosen. `stretched()` multiplies it by 1 at 25 ms and up to 4 at 100, but not past 10 ms. Turns, the ledger's batches, flow reports and the directory all use it |

Load enters twice. A cadence holds nothing back until work has outrun it by 16 periods, so a lone request does not wait. And a turn stretches only until it gathers 1 ms of work.

A longer sleep would have capped whatever is limited for each turn, such as a paced stream at 128 segments in 8 ms. So no sleep follows a turn of 0.5 ms, and a full socket, a paced stream
and the site's rule work call `hurry()`. A post from another thread runs during the sleep. That lets a voter read once for each commit and still send its votes at once.

## What each change gained

`bench-gateway --only origin --seconds 1 --connections 12000 --rate 10000 --hold 10 --sites 2 --gateways 1 --gateway-cores 2`, on a 32-core AMD EPYC virtual machine.
Old and new ran in turn, three times. Three such benchmarks and a lab ran side by side, and the host withheld CPU in all rounds but the last. Both sides have [the new cipher](one-aead.md).
Figures are µs a request. nginx alone took 154, 144 and 148 beside the old code, and 148, 148 and 129 beside the new.

| | Site | Supervisor and its voter | Two other origins | Shards |
| --- | --- | --- | --- | --- |
| Before | 63, 63, 58 | 36, 33, 28 | 43, 41, 36 | 142, 134, 115 |
| **After** | 53, 52, 45 | 15, 15, 12 | 21, 21, 17 | 125, 125, 104 |
| After, with no stretching | 63, 66, 59 | 30, 30, 27 | 41, 42, 37 | 138, 142, 126 |
| After, with acks in datagrams of their own | 53, 52, 46 | 15, 15, 12 | 22, 21, 18 | 129, 125, 106 |

So stretching is nearly all of it. Turns of 2 ms for main threads and voters, with one commit a turn, gain 2 to 6 µs at the supervisor. We expected more from letting an ack ride in a segment, since it
removes a datagram for each batch and each reply. It gains 0 to 3%, which is within the noise.

A site at 5,000 requests/s now costs 0.35 to 0.36 of nginx, from 0.39 to 0.44. Origins cost 1.03 to 1.09 of it, from 1.22 to 1.45. These ratios are at a fixed rate on a crowded machine, where nginx
is dearer than the 100 µs that it takes at its peak. `--only cost` was not run. One run at 4,000 requests/s on a busy Xeon gave 0.29 for the site and 1.49 for origins.

The lab beside them ran `quiet.toml` at `--scale 30`, with 60 sites, 4,000 requests/s and 50,000 rule changes a second, on 14 cores that it nearly filled.

| | Sites | Gateways | Controllers | Rules everywhere, p99 in ms | Violations of promise 3 |
| --- | --- | --- | --- | --- | --- |
| Before | 1,080, 1,089, 1,108 | 1,232, 1,289, 1,276 | 239, 246, 269 | 1,833, 3,163, 1,163 | 181, 20, 43 |
| After | 1,035, 973, 881 | 888, 836, 754 | 298, 291, 269 | 630, 400, 402 | 23, 0, 0 |

We did not keep the kind of those violations. Sites gained only 4 to 20% there, since each carries 67 requests a second, and its cost is mostly fixed. Controllers gained nothing, and may have lost.

## The price

The median wait beyond the claim rose from about 7 ms to 16.5. In the round that had its cores, p99 was 26.8 ms beyond the claim, 24.9 with separate acks, and 25.4 with no stretching.
The old code's best was 19.6. So the target of 25 ms is not shown to be met, and the goal of 10 cannot be with these periods. In the other rounds nginx's own p99 was 15 to 36 ms.

At first a shard's flush stretched to 8 ms, and a turn stretched whatever its work. The median was then 17.0 ms and p99 27.6, against 15.8 and 26.3 now, in one run each.
Only a flush in step with the voter's turn would remove one of the two long waits. It was not built.

## Only one voter is waited for

Of three voters, a claim waits for the second nearest. The nearest, at its own origin, votes 110 ms early, and the furthest too late to count. Yet all three got a batch every 4 ms, and synced every 8.
Now `Slack` lets a batch gather for a third of its voter's distance from the deciding one, and 40 ms at most. Part of what that saves is spent on the deciding voter.

Each pair ran at the same time on the same cores, at 3,000 requests/s, where fixed costs weigh most. Figures are from two windows of 10 s, and CPU is µs a request.

| Pair | | Supervisor and its voter | Two other origins | Shard | Median wait, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | Before | 34.5, 35.8 | 52.3, 56.3 | 122.5, 127.2 | 129.8, 143.1 |
| 1 | With `Slack` | 22.9, 22.9 | 50.5, 51.1 | 122.1, 125.2 | 131.6, 138.6 |
| 2 | That, and a flush every 2 ms | 22.1, 20.1 | 46.0, 40.9 | 117.9, 111.5 | 129.4, 126.9 |
| 2 | Those, and a voter's turn of 4 ms. Chosen | 22.0, 20.5 | 57.1, 51.3 | 121.5, 113.1 | 125.0, 125.8 |

The shorter turn costs the deciding voter 3% of a core, whatever the rate. In the benchmark only one origin has clients, so two voters sync less. Where every origin has some, a voter that decides for any of them
syncs as often as before, and the gain is only in batches and datagrams, of which about half are left. That was not measured.

At 6,000 requests/s on one core, the median wait beyond the claim went from 16 to 19 ms to 12, in single runs. But at 70% of the peak, with 16 sites and other benchmarks on the same disk, p99 was still 46 to 66 ms.
We did not find out how much of that is the disk.

The price is that an answer reaches two of its voters up to 40 ms later. If its gateway dies just then, only the deciding voter has it.

## The roofline

Estimates for a site at 5,000 requests/s, with 5.4 tunnel datagrams a request, from the costs in [the site's journal](../site/site-threads.md) and a probe on veth.

| µs a request | With sockets | With AF_XDP |
| --- | --- | --- |
| The tunnel's system calls, at about 2.7 or 1 a datagram at each end | 15 | 5 |
| Three frames to the client | 7 | 4 |
| Cipher | 1 | 1 |
| Lookups and copies | 5 | 5 |
| 625 wakings a second, at 45 | 6 | 6 |
| Sum | 34 | 21 |

We measure 45 to 53 on the EPYC, and 26 on the Xeon. A quarter of nginx needs AF_XDP or fewer datagrams, and neither was tried. The request's bare ACK and the client's last one are two of the 5.4.
Pings, leases and reports keep their rates. Before this change, an idle site's main thread woke 209 times a second for them in a mesh of six gateways.

## The periods

Those of a shard's messages to voters [have changed since](../ledger/cost-of-a-key.md).

The periods follow a node's round trip to a majority of the gateways, which a keyed request waits for anyway. They grow in proportion between the two columns,
but a turn grows only until it gathers 1 ms of work. Requests without a key wait for the same turns.

| Work | At most once in, at 25 ms or less | At 100 ms or more |
| --- | --- | --- |
| A turn of a shard or a controller | 0.5 ms | 2 ms |
| A turn of [a site's forwarding thread](../site/what-a-request-costs.md) | 0.5 ms | 6 ms |
| A turn of a supervisor or a site's main thread | 2 ms | 8 ms |
| A voter's sync | 2 ms | 4 ms |
| A shard's message to each voter | 0.5 ms, and up to 20 ms with 500 shards in the mesh | 2 to 20 ms |
| The same to a voter that is nearer or further than the one that completes a claim's quorum | A third of the difference in their round trips, and 40 ms at most | The same |
| A shard's run of TLS handshakes | 2.5 ms | 10 ms |
| An update of the flow directory, which a new connection waits for | 0.1 ms for each site and gateway | Four times that, unless it would pass 10 ms |
| The acknowledgement of a stream between nodes, on a path without loss. It rides in a segment if one goes that way | 10 ms and an eighth of that path's round trip, or 64 segments | The same, and 50 ms at most |
