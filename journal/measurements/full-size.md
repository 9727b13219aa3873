# The full-size run

`scenarios/full-size.toml` at `--scale 1 --flood-scale 100` is 300,000 keyed requests a second over 4 million connections. The best run before this entry
carried a fifth of that, with no flood and no fault.

**The goal is missed.** With 30 gateways in place of 15, the [best run](#judged-under-the-flood) under the flood was valid and 91.4% on time, and broke promises 3 and 5.
Each row is one run, on seed 1 unless it says otherwise, on 8-core AMD EPYC virtual machines that share their hosts with others.

| Machines | Requests/s | Gateways | Flood | Result |
| --- | --- | --- | --- | --- |
| 10 | 60,000 | 3 | Yes | 35 to 52% on time, with full gateways. Stopped |
| 34 | 150,000 | 15 | Yes | Valid, 86.2% on time. Promises 2, 3 and 5 broken |
| 62 | 300,000 | 30 | Yes | 35 to 70%. Stopped |
| 78 | 300,000 | 30 | Yes | Void |
| 70 | 300,000 | 30 | No | Collapsed to 16%. Stopped |
| 68 | 300,000 | 30 | No | Valid, 91.5% on time. Promises 2, 3 and 5 broken |
| 68 | 300,000 | 30 | Yes | Ran to its end at about 76%. Not judged |
| 24 | 60,000 | 9 | Yes | Invalid, 72.9% on time |
| 70 | 300,000 | 30, of 11 shards | Yes | Collapsed to 5%. Stopped |
| 70 | 300,000 | 30 | Yes | Invalid, 65.6% on time. Promises 2, 3 and 5 broken |
| 94 | 300,000 | 30 | Yes | Seed 2. Valid, 91.4% on time. Promises 3 and 5 broken |
| 37 | 60,000 | 9 | Yes | Void: the clients were not ready within the 85 s that I left them |

## One machine is full at 40,000 a second

On an idle 32-core virtual machine, `quiet.toml` with 6 sites, 3 gateways, 40,000 requests a second and 520,000 connections left 1.3 cores idle: gateways 11.3, sites 4.1,
clients 7.4 and the wire 5.5. At 60,000 a second it was overloaded. Neither run reached its verdict within the 150 s that I gave it.

That leaves a question which only several machines can answer. At full size each of 15 gateways carries 20,000 requests a second and 267,000 connections, and votes on 60,000 keys a second.
**Does that fit an 8-core machine, beside the lab's wire and the network between machines?** Three gateways at 60,000 a second have the same load each, and need ten machines.

## Ten machines: a full-size gateway does not fit

Three gateways with 11 shards each, 60 sites on six machines with the clients, and 60,000 requests a second. The flood began at 20 s.

| Run | Result |
| --- | --- |
| 1 | The clients needed 85 s to connect, and I had left 70. A gateway takes about 7,000 new connections a second |
| 2 | 35 to 50% on time from 8 s on. I had left tcmalloc off the machines, so it does not count |
| 3 | 35 to 52% on time from 8 s on, with tcmalloc |

Each gateway's machine was full: 5.1 to 6.0 cores for the gateway, 0.5 for the wire, 0.9 for interrupts and the tunnel between machines, and 0.2 to 2.5 stolen by the hypervisor.
Late shards then used only 82% of the cap, which is less than the demand. So the gateways shut their doors and moved clients away, and those came back with handshakes.

The next question is **what else gives way when gateways have room**, with 15 of them and millions of connections. Half of the full size asks that on 34 machines.

## Half size on 34 machines

150,000 requests a second, 2 million connections and all the scenario's events. The run was valid and answered 99.7%, but only 86.2% were on time, and it broke promises 2, 3 and 5.
Gateways took 364 µs a request, sites 159 and the lab 294. Most of the damage had causes in the lab.

| Seen | Cause |
| --- | --- |
| Steering withdrew a site at 6 s, before any flood, and later left a tenth of the clients at a site that they alone filled 2.7 times | With the flood and links scaled down 100 times more than the clients, clean traffic fills links. The peacetime plan was shaped for a world in which it does not |
| That site was short of CPU with most of its machine idle | A site forwards on a thread for each receive queue, and the lab's devices had one |
| A machine counted as lost at 220 s | The lab's main thread was deleting a gateway's 12 GB disk |
| Two gateways refused requests all through | The hypervisor stole 2 to 4.6 of their 8 cores |

With those mended, the question is **whether the mesh carries the full load at all**. Fifteen gateways cannot on these machines, so the first try has 30, on 62 machines.

## Full size on 62 machines

28 machines had clients and sites, 30 a gateway each, 3 the applications and 1 the controllers. All 4 million connections opened in 50 s, and the gateways took 275,000 requests a second
with no refusal and 3.1 to 4.4 cores each. But only 86% were on time before the flood, and 35 to 70% under it. I stopped it at 170 s.

| Seen | Cause |
| --- | --- |
| One site lost its lease 23 times, and rule writes waited up to 10 s for it | The hypervisor stole 3.8 cores of its machine. The lab outweighs a node 28 times, which suits 70 nodes on a machine, and left its two sites nothing |
| The machines of sites were 97% busy under the flood, as measured from outside | Sites took 2 cores, the wire 1.5, clients 0.75, and the tunnels between machines 1.5. Gateways added 1.1 million nudges a second |
| Both lanes of one machine were full | Lanes were counted by a site's capacity, and steering had brought a small site many clients |

The same question goes to 78 machines, with 44 for clients and sites, and half as many datagrams between each pair.

That run was void from its first second. The 1,760 writers of rule changes had used up the operator's connections, so the lab's own command to start steering was refused,
and another machine was ready 4 s late. It did show that
more machines do not buy idle cores under a flood: nudges rose to 4.3 million a second, the lab's sockets overflowed, and sites lost their leases.

So the next run leaves the flood out, and asks **whether the full load and the faults alone are carried**, on 70 machines.

## Nudges collapse the mesh

Without any flood, that run was 84 to 95% on time for 20 s, and then fell to 16% and stayed there. The network between the machines was sound: its round trips were at most 155 ms.

One or two machines that had cores stolen began to lose packets. Gateways nudged those sites' clients through all other sites, which filled more machines, whose clients were then nudged too.
At the end 3.8 million of 4 million connections were doubted, and gateways sent 8.2 million nudges and 3.3 million probes a second, beside 2.2 million other packets.
The only limit had been 10 packets a second for each connection. Small runs cannot show this, since at 1:1000 that is a thousandth of the packets on the same cores.

The rate is now congestion controlled, in `HelpRate`. It costs a little where the network is sound, since it must first rise.
In the model of one shard with 22,000 connections, 99.4% are answered behind links that lose 85%, where 99.6% were. At 93% loss it is 91.7% against 93.0%.

Two changes to the lab went in with it. A lane now reads up to 2,048 packets from a device in a turn, not 256, since sites' devices had overflowed. And the lab weighs as much as three nodes
where a machine has few. I did not measure the three apart.

## The full load, with faults

```sh
seawall-lab node scenarios/full-size-faults.toml --out run-$I --machine $I --machines $ALL --start $T --scale 1 \
  --set origins.gateways=10 --settings shards.toml --place clients+sites=34,gateways=30,applications=3,controllers=1
```

`shards.toml` sets `gateway.max_connections = 500000`, which gives 6 shards in place of 11. Leave 145 s before `$T`. I started four machines more than needed, and left out those that had the most CPU stolen.

The run was valid, at 296,851 requests a second. It was 91.5% on time and answered 98.95%, with waits of 391 ms at the median, 15.8 s at p99 and 39.3 s at p99.9.
The lab gives p99 for each second, and p99.9 only for the whole run.

| Seconds | Event | On time | p99 in the median second | In the worst |
| --- | --- | --- | --- | --- |
| 0 to 25 | None | 97.1% | 1.2 s | 4.5 s |
| 25 to 60 | Routes shift 15% | 95.1% | 3.0 s | 21 s |
| 60 to 115 | The busiest site loses power for 45 s | 85.7% | 24 s | 33 s |
| 115 to 145 | A gateway loses power and its disk | 94.9% | 2.6 s | 9.0 s |
| 145 to 170 | The leading controller is killed | 95.5% | 1.8 s | 6.4 s |

| | Gateways | Sites | Controllers | Wire | Clients | Applications |
| --- | --- | --- | --- | --- | --- | --- |
| Cores | 116 | 43 | 1.3 | 51 | 22 | 6.3 |
| µs a request | 391 | 144 | 4 | 171 | 75 | 21 |

Measured from outside, with the tunnels and the host's own work, the median machine was 71 to 72% busy and the busiest, a gateway's, 91 to 98%.

| Promise | Result |
| --- | --- |
| 1 and 4 | Kept, in 63 million and 457 million cases |
| 2 | 8 writes waited up to 50 s for their acknowledgement. That is one machine's writers, so its own backlog is the likely cause |
| 3 | 701,504 needless refusals, 191,748 long waits and 459 others. Most refusals were of SYNs, while sites were short of CPU |
| 5 | 1,067 hangs and late resets. Of 1,581,232 connections that moved, 587 were lost |

The examples of hangs all come from the one network that has 11% of the clients. Its site was short of CPU five times with four forwarding threads, for the reasons [below](#why-the-busiest-site-refused-syns).
Three other sites that were short of CPU had 3 to 4.4 cores stolen at the time. Three more, on one machine, lost their leases for about 35 s.

## The full load, with the flood

The same machines then played `full-size.toml`, with `--flood-scale 100`. The mesh did not collapse: nudges stayed near a million a second, and the gateways passed on 77 million requests in the first 270 s, with the opening ones.
By the progress lines of 13 of the 34 machines with clients, 72 to 78% were on time: 65 to 75% as the flood began, 85% from 65 to 110 s, and about 72% after the site's loss.
Gateways took 123 cores. From outside, the median machine was 78% busy and the busiest 96%.

**It was not judged.** Three minutes after the end, one machine still waited for five connections, and my allowance of machine time was spent.

The planner itself forecast 9 to 16% of misses from 47 s on. At this weight, clients fill links, and their retransmissions fill them further. The model leaves retransmissions out of a link's load, and gives 96.2% and 96.6% on seeds 1 and 2.

## Where the microseconds go

These are `perf` samples of whole machines, 10 s into a full-size run with 30 gateways. Each is one profile of about 15,000 samples, so a figure under 3 µs is rough.

The gateway took 3.79 cores for 10,100 requests and 500 new connections a second, and held 139,000 connections. A second gateway, in another run, shared its time among its threads alike, to within one point.

| µs a request | Kernel | Our code | Libraries | All |
| --- | --- | --- | --- | --- |
| Shards | 78 | 107 | 80 | 265 |
| Supervisor | 14 | 35 | 13 | 62 |
| The ledger's network thread | 15 | 10 | 4 | 29 |
| The ledger's voter | 11 | 9 | 3 | 23 |
| All | 118 | 161 | 100 | 379 |

The next table names parts of the same time. Those that come from symbols are lower bounds, since only the first 500 symbols were kept.

| Part | µs | What it is |
| --- | --- | --- |
| The ledger | 70 | Its two threads, 10 for zstd and 8 for `ledger::` in shards. The shards' share of the mesh comes on top |
| TLS and digests in shards | 30 | libcrypto 20, libsodium 6 and libssl 3. The profile cannot part handshakes from records. A gateway whose clients were reconnecting had libcrypto at 15% and not 5% |
| The mesh's own code and cipher | 33 | `PeerView::find_in` alone is 6 |
| HTTP in shards | 25 | No function has more than 2 |
| Other gateways' news, in the supervisor | 24 | `HistoryTable::place` has 17, and waits for memory. Parsing and freeing protobuf objects adds most of 6 in glibc's allocator |
| tcmalloc in shards | 13 | `operator new[]` has 8, probably in following a cold free list |
| Flow lookups in shards | 10 | Two hash tables, each of which points to a cold object |
| `HybridTcp::tick` | 3 | It walks the unsettled connections |

The supervisor's share grows with the number of gateways, since each learns what all the others' clients did: 5% with 3 gateways, 11% with 15 and 16% with 30. No benchmark on one machine had shown that.

For sites, the shares of one machine with two sites are scaled to the mesh's 144 µs.

| µs a request | Kernel | Flow tables | Other | All |
| --- | --- | --- | --- | --- |
| Forwarding threads | 50 | 19 | 27 | 96 |
| Main thread | 13 | 17 | 11 | 41 |
| The XDP filter | 7 | | | 7 |

The directory has a table for each gateway's run, and a lookup searched all of them. So each packet and each closed flow cost 30 cache misses and more, and every site pays for every change in the mesh.

In order of likely gain, I would make these changes. The gains are estimates.

| Change | µs a request | Risk |
| --- | --- | --- |
| Send the ledger's messages in fewer, fuller datagrams. With 30 gateways of 6 shards each, a shard seldom has two messages for one peer | 30 to 50 at gateways | It adds delay to every keyed request |
| Look a flow up in one table of the directory, not in each run's | 20 at sites | Low. Done, below |
| Prefetch the histories' entries, and send news as flat arrays | 20 at gateways | Low. The prefetch is done, below |
| Prefetch the flows of a batch of packets, and keep one table of flows in a shard | 10 at gateways | Low |
| Do not compress short answers for the ledger | 10 at gateways | More disk |
| Reuse a request's objects in place of allocating them | 10 at gateways | Many callers |
| Have `Lane::poll` look up only the busy peers that are due, not all of them in each turn | 4 at gateways and 3 at sites | Low |

Together they would leave a gateway at about 280 µs. The rest of the way to 220 would probably have to come from fuller batches: a shard's 78 µs in the kernel is 27 in the benchmark.

### Prefetching the histories

`bench-admission` now has a gateway learn the news of 29 others. Each row is five runs, side by side with the other rows', on a busy AMD EPYC virtual machine.

| | µs for each request at another gateway |
| --- | --- |
| Before | 0.59 to 0.76 |
| With each set of entries prefetched six ahead | 0.28 to 0.35 |
| That, and parsing into a protobuf arena | 0.30 to 0.34 |

The prefetch is kept. A gateway among 30 learns of 29 requests for each of its own, so it saves about 9 µs a request, and half as much among 15. That is worked out, and was not seen on a mesh.
The arena gained nothing here, so it was left out. The benchmark's heap is fresh and the supervisor's is not, so it might yet gain there.

### An index of the directory

`HolderIndex` maps a flow's digest to a tag of the run that holds it, so a lookup searches one table. Where two runs have the same digest, it searches all, as before.
`bench-directory` holds 4 million flows. Each cell is the range of three runs in nanoseconds, old beside new, on a busy AMD EPYC virtual machine.

| Gateways | Finding a flow, before | After | Closing one and opening another, before | After | Copying one, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 343 to 355 | 554 to 707 | 864 to 1,018 | 573 to 873 | 382 to 485 | 338 to 529 |
| 15 | 570 to 889 | 591 to 756 | 1,446 to 1,866 | 629 to 951 | 419 to 545 | 369 to 542 |
| 30 | 1,098 to 2,130 | 624 to 703 | 1,581 to 2,784 | 796 to 860 | 477 to 595 | 454 to 656 |

**It has two costs.** With three gateways a lookup is about 0.3 µs slower, since the index and the table are read one after the other. And every site and gateway needs 64 MB more at 4 million flows.
I kept it because no cost now grows with the number of gateways, and small meshes have few flows. By these ratios a site among 30 gateways saves about 20 of its 144 µs a request. That is worked out, and was not seen on a mesh.

The steps, with 30 gateways, were measured at different times, so compare each only with the old code beside it.

| Step | Finding, old and new | Closing and opening | Copying | Runs |
| --- | --- | --- | --- | --- |
| The index alone | 2,497 and 1,105 | 3,145 and 1,735 | 691 and 881 | Medians of 3 |
| Prefetch before each lookup, so that a table's control byte and slot are fetched together | 1,996 and 769 | 2,407 and 1,729 | 661 and 994 | 1 |
| Prefetch an update's changes eight ahead | 1,583 and 652 | 2,492 and 838 | 571 and 473 | Medians of 3 |

I had expected the index to cost two cache misses. It cost four until the second step. Huge pages, tried once through glibc's tunable, took a further quarter off a lookup, and are not used.
One table for all runs would need neither the second lookup nor the memory. But a snapshot or the forgetting of one run would then walk every run's flows, so it was not built.

## Why the busiest site refused SYNs

It carried about 140,000 packets a second each way on two cores, with four forwarding threads. Its machine had only 2.1 to 2.7 cores idle.

| Seconds | Cores stolen | SYNs refused | Packets dropped as late |
| --- | --- | --- | --- |
| 5 to 40 | 0.05 to 0.5 | 1,011 of 57,029 | 0.2% |
| 40 to 55 | 0.8, then 2.3 | 27,313 of 40,197 | 18% |

So the shortage was real, and came when the hypervisor took over two cores. Three things in the product made it worse.

- **Refusing SYNs could not end it.** Handshakes were 2% of the packets that it forwarded. The valve saw no relief, and so closed to under 1%.
- **The slowest thread speaks for the site.** `Dataplane::ration` takes the least opening of all queues, so one thread without a core refuses SYNs for the others too. The metrics do not show whether that happened here.
- **The limit on each source was halved nine times by 20 s,** with no flood. That dropped only 22 packets.

While 4 million clients connected, before the run, it refused 1.5 million of 2.1 million SYNs. There handshakes were a quarter of its packets, and refusing them was right.

## What did not help

| Idea | Result |
| --- | --- |
| [Fewer nudges on a way that loses less](../../experiments/thin_nudges/README.md) | In the model, 20% fewer packets at 40% loss and 25% at 70%. At 85% loss 99.3% were answered, against 99.6% |
| 44 machines for sites, not 28 | Each was nearly as busy. A site's threads and the tunnels cost much the same however little they carry |
| The lab weighing as much as one node | Its lanes then waited for a core longer than they ran |
| Choosing machines by a test of their speed | It did not foretell which would have cores stolen. Measuring the theft did little better, since it moves within minutes |

`StallWatch::sweep` was 3.3% of a full gateway's machine, and now walks lists of the troubled flows only. I did not measure that gain by itself.
Orphan files, spent ports and copies of certificates were not among the first 50 entries of a gateway's profile, and socket memory took 0.3%.

## What changed before the last runs

Full links explain up to 10 of the 24 points that the flood run lost, and its mesh [had never been shaped](../decisions/steering/clients-own-load.md). Gateways then became cheaper, and steering learnt to relieve a site that is short of CPU.
The lab's clients also stopped retrying 30 s after a run's end, since one request could hold up the verdict for four minutes.

**Is a fifth of the load 95% on time under the same flood?** On 24 machines the run was invalid, for two faults of the lab. I had put all applications and controllers on one machine, which had four cores stolen for three minutes.
And each site had one queue at that rate, so one thread had to make all of its flood. Sites now get queues for their flood too.

## Gateways that are all short of CPU

By mistake, my first full-size build lacked the cheaper gateway, and had 11 shards on 8 cores. It fell from 95% on time to 48% before the flood began, and to 5% by 42 s.

| Seconds | 5 | 30 | 60 |
| --- | --- | --- | --- |
| Gateways that took all new connections | 30 | 0 | 0 |
| Clients asked to reconnect so far | 26,000 | 571,000 | 2,300,000 |
| Requests a second since the column before | | 248,000 | 146,000 |

A late shard closes connections so that their clients go elsewhere. That seems to feed itself when no gateway has room, since each comes back with a handshake. **It is not mended.**

## Judged under the flood

```sh
seawall-lab node scenarios/full-size.toml --out run-$I --machine $I --machines $ALL --start $T --scale 1 --flood-scale 100 \
  --seed 2 --set origins.gateways=10 --place clients+sites=60,gateways=30,applications=3,controllers=1
```

Both runs had the product's default settings, and an application that does not say `100 Continue`. Seed 1 came first, with clients and sites on 36 machines.
There the lab's sockets overflowed on 13 of the 22 machines that had several sites, and on none of the 14 that had one. So seed 2 asked **whether a machine for each site lifts the score**.
It ran commit `27baf5b5`, which also keeps a starved site from collapsing under its own replies. Seed, machines and code all differ, so I cannot say what each gained.

| | Seed 1, 70 machines | Seed 2, 94 machines |
| --- | --- | --- |
| Valid | No: the lab delivered 80% of the flood | Yes, at 299,642 requests/s |
| On time | 65.6% | 91.4% |
| The model's score for a planner that knows everything | 97.1% | 93.1% |
| Answered | 95.13% | 99.99% |
| Wait at the median, p99 and p99.9 | 0.47, 236 and 388 s | 0.39, 14 and 36 s |
| Promises 1 and 4 | Kept | Kept, in 106 million and 1.8 billion cases |
| Promise 2 | 28 writes were acknowledged late | Kept |
| Promise 3 | 6.0 million violations | 111,587 in 109 million cases: 78,431 needless refusals, 30,943 long waits, 2,205 late refusals and 8 others |
| Promise 5 | 2.7 million violations | 85 hangs and 139 late resets. Of 3,377,408 connections that moved, 195 were lost |
| Sites that were ever short of CPU | 35 | 9 |
| Cores at gateways, sites and controllers | 114, 48 and 1.4 | 106, 52 and 1.6 |
| Cores of the lab | 102 | 110 |
| The median and the busiest machine, in one reading from outside | 75 and 94% | 64 and 94% |
| From the end to the verdict | Over 7 minutes | Under 3 |

The lab gives p99 for each second, and p99.9 only for the whole run. These are p99 in the median second and in the worst.

| Seconds | Event | Seed 1: on time | p99 | Seed 2: on time | p99 |
| --- | --- | --- | --- | --- | --- |
| 0 to 20 | None | 89.8% | 12 and 31 s | 90.8% | 8.4 and 10 s |
| 20 to 80 | The flood begins | 71.5% | 60 and 180 s | 90.4% | 8.6 and 12 s |
| 80 to 130 | Routes shift 15% | 66.9% | 233 and 238 s | 93.1% | 3.1 and 4.3 s |
| 130 to 200 | The busiest site loses power | 58.8% | 250 and 266 s | 84.6% | 21 and 36 s |
| 200 to 240 | A gateway loses power and its disk | 63.7% | 274 and 294 s | 95.7% | 2.0 and 6.6 s |
| 240 to 300 | The leading controller is killed | 59.5% | 274 and 294 s | 96.0% | 3.1 and 5.8 s |

Seed 1 did not recover when the flood ended. Steering made 296 changes there, against 42 on seed 2, so the relief of starved sites may have passed their load around.

The machines still limited seed 2. It lost 9% before any flood, while three gateways each had about three cores stolen. A tenth of all readings showed over two cores stolen.
Five or more machines also fell silent for a second. The judge takes that for a power cut, which excuses some refusals and resets near it.

On seed 2 the largest gateway's memory went from 3.09 to 3.25 GB, and rose by only 20 MB in the last two minutes. Sites stayed between 0.73 and 0.84 GB, and controllers under 0.43 GB.
On seed 1 the largest gateway reached 4.0 GB and was still growing. **Disks did not level off**, since no key expires in five minutes: the fullest gateway's grew by 4.5 GB a minute, to 23 GB.

## What is left

- **A gateway must cost 220 µs a request** for fifteen of 8 cores to do, or to meet the goal of 66 cores. It takes 354 µs, down from 391.
- Gateways that are all short of CPU lose much of their throughput.
- Three retries of requests that had never run got 409. The two that I read had been refused with `ledger_unavailable`, got `key_running` over a second later, and ran at their next try.
- `sites.machines=2` was not run. The lab puts both on one machine, and machines with two sites were the limit.
- No run was long enough to hold a full retention of keys.
- No rate on separate machines has yet been valid and 95% on time under this flood. The second try at 60,000 a second was void, so it did not test the added queues either.

At seed 2's costs, a million requests a second would take 354 cores at gateways and up to 174 at sites. A mesh has at most 32 gateways, so each of 30 would need 16 cores or more, and would write 10 GB a minute.
