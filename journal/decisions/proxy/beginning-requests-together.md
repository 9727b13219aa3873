# Beginning requests together

## The problem

The same request costs a shard much more when the shard has little to do. With 16 sites and 23,000 connections, a shard at 1,700 requests a second took 261 µs for each,
as it does [at full size](../../measurements/full-size.md). At 4,000 a second with 4 sites it took about 150. The profile is flat: apart from waking other processes, no function has over 2.5%.
So we take the difference for cold caches. A request passes three large stages, which are its parsing and claim, its sending, and its answer. A turn of 2 ms runs each of them for three requests.
The machine has no hardware counters, so that cause is inferred and not measured.

## Options

| Option | Outcome |
| --- | --- |
| Fill one shard before using the next | Ruled out on paper. See below |
| Turns of 6 ms, not 2 | Measured. A request waits for a turn at every stage |
| **Gather only new requests** | Chosen. The later stages stay together by themselves, with no more waiting |

**Filling one shard first** was the plan, since one shard had measured 100 µs cheaper than three at 4,500 requests a second. But that was a gateway with cores to spare.
A full-size shard is already 45% busy, and the benchmark's 60%. Six could become four at most, and then have no room for quiet connections that turn busy.
The price would be high. Sites find a flow's shard by a hash of its ports. The spent cookies, the rival claims and a dead shard's orphans all rely on the same ports meeting the same shard.
A choice by load would have to travel in the cookie and the directory, and could not begin while any site ran 0.5.0.

## Measurements

All are `bench-gateway --only steady`, whose contenders take turns on the same five cores of an AMD EPYC virtual machine. Others compiled on it meanwhile.
A claim takes 110 ms. Each figure is one turn, in µs a request. Three copies of one program differed by up to 8 in their means.

A first prototype gathered all input for a fixed period. One shard, 3,000 requests a second, 4 sites:

| | Shard | Two other voters | Sites | Median wait, ms |
| --- | --- | --- | --- | --- |
| As it was | 152, 169, 138 | 57, 62, 61 | 102, 106, 85 | 123.6 |
| Turns of 6 ms | 129, 127, 121 | 60, 61, 47 | 101, 105, 79 | 129.1 |
| Gathering for 6 ms | 149, 131, 114 | 54, 56, 54 | 92, 93, 81 | 125.2 |
| For 10 ms | 147, 117, 113 | 51, 50, 51 | 94, 86, 78 | 126.2 |
| For 20 ms | 114, 135, 98 | 42, 47, 37 | 80, 85, 72 | 133.5 |

I expected the same gain at any rate, and was wrong. With two shards at 4,000 a second each, on a machine with a load of 100, a fixed 10 ms gave 134, 120, 124, 120 and 124
against 156, 135, 121, 121 and 122. It added at least 5 ms to the median, since each request waits at each stage for the other 39 of its batch. So a batch now leaves once it has 20.

The chosen design, with one shard, 1,700 requests a second and 16 sites:

| | Shard | Two other voters | Sites | Median wait, ms | `sendmmsg` calls |
| --- | --- | --- | --- | --- | --- |
| Without | 172, 183, 177, 221 | 94, 100, 101, 90 | 256, 267, 272, 241 | 126.1 to 126.9 | 12,900 |
| With | 146, 171, 147, 143 | 69, 91, 80, 65 | 251, 274, 278, 235 | 127.3 to 128.2 | 7,700 |

**The gain is small where batches were large already.** With two shards at 4,000 requests a second each and 4 sites, on a machine with a load of 130, it was within the noise:

| | Shards | Two other voters | Median wait in the best turn, ms | `sendmmsg` calls |
| --- | --- | --- | --- | --- |
| Without | 122, 123, 122, 140, 135 | 29, 26, 23, 32, 31 | 128.9 | 33,200 |
| With | 129, 115, 134, 130, 125 | 28, 26, 29, 27, 29 | 130.5 | 26,500 |

A full-size shard has turns of 6 ms, and sends to the ledger every 10. A throwaway patch gave those periods to one shard, with 2,500 requests a second and 8 sites.
The machine grew slower within each round, so the last figures divide the shard's time by that of the supervisor and its voter in the same turn.

| | Shard | Median wait, ms | Times the supervisor |
| --- | --- | --- | --- |
| Without | 135, 136, 139, 162 | 137.7 to 138.1 | 5.3, 5.4, 5.4, 4.9 |
| With | 132, 143, 155, 149 | 136.4 to 138.0 | 5.2, 4.9, 5.1, 5.1 |
| With, and sleeping after turns of up to 6 ms, not 1.5 | 137, 155, 165, 164 | 138.2 to 139.6 | 5.2, 5.1, 5.1, 5.2 |
| With, and turns of 2 ms | 147, 162, 170, 174 | 130.2 to 133.3 | 5.5, 5.4, 5.4, 5.4 |

So at full size expect no added wait, and a gain of 4% at best, which these runs do not prove. Turns of 2 ms would now give back 6 ms of the wait for 7 to 12% of a shard's time. They were left at 6.

## The rules

- The period is a tenth of the round trip to a majority of the gateways, and 10 ms at most. It is never shorter than the ledger's. Under 25 ms nothing gathers.
- Requests that come less often than the period do not wait.
- The ledger sends its batch when the last request has made its claim. Outcomes waited for that batch too, which [lost some at a crash](../../bugs/ledger/outcomes-waited-for-a-batch.md), and was undone.
- The wait comes before the permit, so it takes nothing from the cap.
- A client that sends again within its round trip and 50 ms does not wait. Otherwise an upload or a WebSocket would pay at each step.
  And the proxy knows a client that never pauses by a margin of 20 ms, so the wait would have hidden bots. The first request after a handshake does gather, since one request in 23 is such.

## The price

A request without a key waits too: half of the period on average. A claim that does not come through the intake, such as a guest's, may wait for one and a half periods.

## What is left

With a full-size shard's periods, rate and connections, and 12 sites, a request took 198 µs under `perf`. The kernel had 28% of that. All of `flows` and `packet` had 4.2%, the mesh 2.5%, and the event loop 1%.
The two tables of flows were 1.3%, so neither merging nor prefetching them was tried. The rest is HTTP, TLS, the ledger and admission, where no function has over 2.5%.
