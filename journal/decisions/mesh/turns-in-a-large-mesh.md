# Fewer shards and longer turns in a large mesh

## The problem

[At full size](../../measurements/full-size.md) a gateway took 391 µs a request, and needs about 220. A shard there carries 1,700 requests a second.
In the benchmark a shard takes about 150 µs a request at that rate, and 100 at 6,000 a second. So much of its cost comes with each turn and each batch, whatever they carry.
The default also gave an 8-core machine eleven shards, which spreads the requests thinner still.

## How it was measured

`bench-gateway --only origin --gateways 1 --gateway-cores 1 --sites 2 --hold 20` ran for each variant at the same time, on the same five cores of a busy AMD EPYC virtual machine.
Each comparison is one run, with two windows of 10 s. The variants evict each other's caches, which probably flatters longer turns.

| Change | Requests/s | A shard's µs a request, without it | With it | Added to the median wait |
| --- | --- | --- | --- | --- |
| The five small changes below, together | 2,000 | 154.0, 140.5 | 151.0, 140.2 | Nothing |
| Prefetching a fiber's coroutine frames as it wakes | 2,000 | 163.7, 163.0 | 160.3, 161.5 | Nothing |
| Sleeping after turns of up to 2 ms, not 0.5 | 2,000 | 135.8, 132.8 | 138.0, 129.5 | Nothing |
| That, with a period of 4 ms, not 2 | 2,000 | 155.9, 155.8 | 147.0, 145.0 | 2 ms |
| The same | 1,500 | 155.0, 156.6 | 143.3, 144.6 | 2 ms |
| A period of 8 ms | 1,500 | 155.0, 156.6 | 133.3, 134.9 | 7 ms |

I had expected up to 5% from prefetching frames, since a request sleeps for 110 ms. It gained 1.5% for 16 bytes in every frame, and was left out.

## What was chosen

- **A shard's turn follows the ledger's period,** which grows with the number of shards in the mesh. Where a claim takes 100 ms, a turn comes every 4.8 ms with 90 shards and every 6 with 180.
  A mesh of up to 37 shards keeps 2 ms, since its p99 already misses the target. A permit is confirmed later by half of the added period, which should cost about 0.2% of the cap.
- **The ledger's period stretches to 20 ms,** not 10. That matters from 63 shards on. With 180 it halves the batches to deciding voters, and adds 5 ms to the mean wait.
- **Shards are fitted to the cores.** Those that only `max_connections` calls for stop at three quarters of the cores, and each then holds up to 200,000 connections.
  The default gives 6 on up to 9 cores, and 11 from 15. The price is fewer kernel sockets: 60,000 with six shards, against 110,000. The earlier full-size runs had six by a setting, so this gains nothing over them.

**None of these three was measured on a large mesh.** I tried `--only origin --gateways 10 --gateway-cores 21 --connections 90000 --rate 30000 --sites 6` on a 32-core machine, three times before and three after.
No request was answered in any of the six runs. The cause is not known. One guess is that 30 voters need more than the 4 s that the benchmark waits.

The five small changes were not measured singly. The first three can gain only with many peers, which the table's mesh lacks.

| Change | Aimed at, in the full-size profile |
| --- | --- |
| `Lane::poll` keeps a heap of alarms, and no longer looks up each busy peer | 6 µs in `PeerView::find_in` |
| A ledger ack waits a further eighth of the round trip for a segment to ride in | Datagrams to far voters |
| The supervisor parses all news into one message | 6 µs in its allocator |
| A packet's two tables of flows are prefetched together | 10 µs of lookups |
| `write_head` grows its string once | Not seen there. It was 1.4% of a shard on hot connections |

Short answers are still compressed. zstd was 2.3% of a gateway here, and the ledger already writes 1.65 KB a key.

## Why a request grew dearer

With `--only small`, three programs took 15 turns of 0.5 s each on those five busy cores. In requests a core, `b3330d6c` had 0.97 of `69bbb6f`, and `4a3b8ec1` had 0.87, or 0.90 in a second run.
I did not bisect, and did not profile the mission. In that second run:

| µs a request | Shard | Site | Supervisor | Controller |
| --- | --- | --- | --- | --- |
| `69bbb6f` | 33.9 | 18.1 | 0.9 | 1.4 |
| `4a3b8ec1` | 38.7 | 17.7 | 1.3 | 1.9 |

The shard's own code took a third more, and no function of it had over 1.3% of the shard. So the likely cause is the sum of what came between: IPv6's wider flows, request ids, the traits of floods, and the layers that HTTP/2 shares.
A request makes about 45 allocations and reads the clock 25 times, which are 4% and 3% of a shard. Those are the next things to cut.

Alone on eight cores of an idle 32-core machine, the gap does not show. These ran in turn, under the same `bench-gateway --seconds 1`.

| | `69bbb6f` | `05c58dc3` |
| --- | --- | --- |
| `--only small`, requests a core | 15,049, 22,153, 19,662 | 14,270, 22,369, 20,863 |
| That, times wireguard-go and HAProxy | 2.14, 2.64, 2.59 | 2.08, 2.55, 2.66 |
| `--only large`, times HAProxy alone | Not run | 0.51, 0.46, 0.59 |

The changes above explain only a point or two of that. The rest is probably the conditions: earlier runs shared their caches with other instances.

With answers of 16 KB, 72% of a site's forwarding thread goes to sending frames, one for each segment. Handing the kernel a flow's segments as one frame, with `PACKET_VNET_HDR`, should remove most of that. It was not built.
