# Working in turns

## The problem

On separate machines a gateway's main thread took 74 to 96% of a core at 2,500 requests/s, though the same thread could
claim 20,000 keys a second in a benchmark. The first thought was to move the tunnels and the ledger to threads of their own.

A profile at 10,000 keyed requests/s said otherwise. The thread spent 72% of its time in the kernel, and 30% in waking other
processes alone. Each voter spent 44% in `fdatasync`. Everything was batched "for each turn of the loop", but a loop that
is quick has turns of one packet. A request crosses about a dozen sleeping threads, and on a virtual machine each waking costs more than the work that
it is for. More threads would have added more of that, so none was built.

## Options

| Option | Why not, or why |
| --- | --- |
| Sleep for a multiple of the last turn's length | Ruled out on paper. At low rates it adds a sleep to every event and gathers nothing |
| Run all that is ready, and then sleep | Ruled out on paper. Each handler that Asio posts is followed by another look at the sockets, so under load it is never done |
| Limit the rate of turns, with a burst allowed | Chosen. Each descriptor is served once a turn. A lone request is not delayed, and a saturated thread never sleeps |

The same limit, `Cadence`, paces workers, messages to voters, syncs and the streams' acknowledgements. The profile also showed
that each read of a worker's channel woke the writer, to tell it of room that it did not need.

`bench-gateway --only origin --connections 10000` on a quiet 8-core machine, one run each. CPU is in µs for each keyed request.

| Requests/s | | Main process, its voter included | Workers | Site | Two other origins | Wait, p50 and p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 2,500 | before | 402 | 161 | 85 | 456 | 1.6 ms, 4.0 ms |
| | after | 189 | 116 | 69 | 146 | 4.1 ms, 6.0 ms |
| 10,000 | before | 130 | 84 | 40 | 133 | 3.9 ms, 6.8 ms |
| | after | 100 | 78 | 38 | 83 | 5.8 ms, 8.4 ms |

So it costs about 2 ms, and the gain shrinks as load does its own batching. We feared that sleeping would hurt a starved
machine. Four lab runs on 2 cores each gave 15.4 and 16.3% on time without it, and 16.1 and 16.1% with it.

## The collapse that was behind it

Past saturation, throughput did not level off: 70,000 requests/s offered gave 1,500. The pacing was suspected, but the old code fell
too. The workers were spending 98% of their time in `connect`. A worker that fell behind read every waiting request and began
them all, each on a new connection to the application, while the answers that would have freed connections queued behind them. With
thousands of ports in use, the kernel's search for a free one took a millisecond, so it fell further behind.

A limit on connections being opened would also have slowed an application that closes after each answer. Instead a worker now
serves applications first, and takes 32 clients and 64 rulings a turn. 60,000 offered then gave 31,000, on a machine with a load of 90.

## What did not help

| Tried | Result |
| --- | --- |
| mimalloc or tcmalloc | 3% on the ledger, and up to 8% of a worker. An idle connection grew from 19.1 to 19.9 KB, against a limit of 20 |
| glibc's malloc without trimming or fast bins | 13% in `bench-ledger`, and nothing end to end over 100,000 connections. Huge pages on top changed nothing |
| Our own free lists for coroutine frames and TLS buffers | Within the noise, which is about 10% |
| A worker's turn of 1 or 1.5 ms | 0 to 15% of its CPU, for 1 ms more wait |
| Workers at nice 8 | No better than `SCHED_BATCH` alone, which was kept: 25,300 requests/s against 22,100, one run each |

## Before and after

Three runs each, in turn, on an idle 32-core machine, under the same clients.

| | Before | After |
| --- | --- | --- |
| Small TLS requests a core, against wireguard-go and HAProxy | 1.77x to 1.79x | 1.93x to 2.10x |
| The ledger alone, CPU for each request | 117 to 140 µs | 95 to 96 µs |
| 40,000 keyed requests/s offered over 1.3 million connections | 3,600 to 16,200 answered, and many refused | All answered |

With one gateway and 20,000 connections on 8 cores there was little to see: both carried 18,000, and only one run of the new code 24,000.
The gain is at low rates, with many processes, and past saturation.

## What is left

No symbol of ours takes over 6%. A saturated main thread spends 39 µs on a keyed request, and 12 of those in the kernel's TCP, under
its writes to the TUN device. That caps a gateway at 25,000 a second at best, and is the next thing to move to another thread. Each voter spends
about 15 µs on every key of the whole mesh, a quarter of it in RocksDB and as much in protocol buffers and malloc.

Every figure above lasted seconds. The one run of two minutes, made last, carried 28,300 of 40,000 claims a second, and a repeat on a busy machine 24,800.
The cause is in [the ledger's journal](../ledger/ledger-claims.md#a-rate-that-did-not-last).
