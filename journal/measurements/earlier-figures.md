# Figures from before the release of 0.4.0

These were the manual's benchmarks until 0.4.0 was [measured as a whole](release-0.4.0.md). Each section names its release or
commit. Outcomes in the first table that name neither are of 0.1.0 or 0.2.0.

| Target | Outcome | Figures |
| --- | --- | --- |
| The whole filter 10 times the kernel's maps, and under 100 ns | **missed**: 215 ns and 6.0 times on 8 cores, where the roofline is 125 to 150 ns | [filter.md](figures-by-part.md#the-filter) |
| Rule lookup twice xdp-filter | met in all runs but one, which gave 1.9 times | the same |
| A SYN answered twice as fast as by the kernel's helper | met | the same |
| The native filter at 50 million packets/s a core, and 900 million a machine | **missed** | the same |
| Clean clients get through the fixed budgets at 67 million packets/s, and beside 430 forged handshakes/s | met, unless a flood forges them and repeats its SYNs | [budgets.md](../decisions/filter/budgets.md#every-budget) |
| TLS requests a core on hot connections, twice wireguard-go and HAProxy | met | [below](#a-gateway-beside-nginx), of 0.4.0 |
| A keyed request in the mission's shape at 1.25 times the CPU of nginx alone | met | the same |
| A p99 of 25 ms beyond the claim; 90% of the peak at twice the load | both **missed** | the same |
| An origin at 120,000 keyed requests/s over 1.3 million connections, on one machine | **not shown** | the same |
| A new connection at 1.1 times nginx alone; 85% of linear to 12 cores | **missed**, at 1.5 times; met to 8 cores. Neither has been measured on 0.4.0 | |
| A site at 1 million clean packets/s on 8 cores | met | [connections.md](figures-by-part.md#connections) |
| A voter at 300,000 keys/s and 5 µs a key | the rate is met on two machines of three. The cost is **missed**, at 5.05 to 6.4 µs | [the store](figures-by-part.md#the-ledgers-store) |
| 12 bytes of memory a key, and voting 10 s after a crash | met | the same |
| Under 9 KB an idle connection | met | [below](#a-gateway-beside-nginx), of 0.4.0 |
| 600,000 flows arrive at a new site, and none is dropped | met | [connections.md](figures-by-part.md#connections) |
| Stalls and closed flows at full size, on virtual time | met | the same |
| 50,000 rule changes a second on a million rules | met; 250,000 is met on 20 cores, and missed on 8 | [rules.md](figures-by-part.md#rules) |
| Steering | missed without help from upstream, and partly met with it | [steering.md](figures-by-part.md#steering) |
| 300,000 requests/s on separate machines | carried without the flood, but the targets for it are **missed** | [below](#on-separate-machines) |
| The lab at 100 µs of CPU a request | **missed** | [lab.md](../../docs/lab/README.md#cpu-time) |
| A site's control traffic does not grow from 60 sites to 300 | met | below |

## With and without `expect_continue`

The lab runs the product's defaults. To try [`expect_continue`](../../docs/operating/capacity.md#slow-applications), give `--settings` a file with these lines:

```toml
[gateway.service.payments]
expect_continue = true
```

These runs of 0.3.0 have `--seed 611 --scale 2000 --flood-scale 4000 --set sites.count=16 --set rules.changes_per_s=2000`. Each was made once, on 6 shared cores of a
32-core AMD EPYC virtual machine. None was short of CPU, and at that size no connection moved.

| Scenario | On time, by default | With `expect_continue` |
| --- | --- | --- |
| `mission` | 99.9% | 99.8% |
| `slow-app` | **83.6%**, with 639 refusals. Two were needless, which **breaks promise 3** | 95.9%, with none |

With all 60 sites and 50,000 rule changes a second, `mission` fills those cores. By default it still kept all five promises, with 96.5% on time.

## The mission over HTTP/2

```sh
seawall-lab run scenarios/mission.toml --out DIR --scale 2000 --seed N --set clients.http2_share=0.5 --set origins.http2=true
```

Half of the clients and the application speak HTTP/2. These runs were on commit `66c31b46`, side by side on a 32-core AMD EPYC virtual machine. Each kept all five promises and answered
every request, and no connection was reset or refused.

| Run | Cores | On time, with seeds 611, 612 and 613 |
| --- | --- | --- |
| With HTTP/2 | 11 | 98.4%, 98.9%, 98.6% |
| Without it | 10 | 98.0%, 98.8%, 98.5% |
| With HTTP/2, at 1:1000 with seed 1, alone | 32 | 99.2%. All 1,793 moved connections survived |

`scenarios/http2.toml` puts many concurrent streams through a shift, a site's death, and a gateway's restart, death and drain.

## The mission over IPv6

`seawall-lab run scenarios/mission.toml --scale 2000 --set clients.ipv6_share=0.4 --set attack.ipv6_share=0.4` had 11 cores of a 32-core virtual machine, and the plain mission had 10.

| On time | Seed 611 | Seed 612 | Seed 613 |
| --- | --- | --- | --- |
| IPv4 alone | 98.03% | 98.81% | 98.54% |
| 40% of clients and flood on IPv6 | 98.92% | 98.87% | **97.03%** |

The IPv6 runs kept all five promises. Their mean is 0.2 points below IPv4's, within the target of 0.5. Seed 613 alone **misses** it: one request in 100 waited over 5.7 s, and one in 1,000 over 69 s. The cause is not known.
A second run of that seed, on 10 cores that were short of CPU, had 98.31% and no such tail. In it IPv6 clients had 98.1% on time, and IPv4 clients 98.4%.

## What failures cost

`seawall-lab run scenarios/failures/NAME.toml --scale 500 --seed N --out DIR` plays one fault at 83% of the caps, on defaults. These are of commit `264d22e`, with seeds 73101, 73102 and 73103.
Each run had 3 to 6 cores of a 32-core AMD EPYC virtual machine, whose host was busy during the first seed. *Impact* counts the seconds in which over 2% of requests were late or failed.

| Scenario | Result, by seed | Target | 0.3.0 |
| --- | --- | --- | --- |
| `gateway-power-off`, for 45 s | 36, 12 and 27 s of impact. 27, 14 and 16 payments failed | 10 s: **missed** | 61 s, and over 1,000 payments |
| The same at 1:250, on commit `43b161b` with seeds 73201 to 73203, on 6 cores of a busy machine | 15, 9 and 15 s, of which 7, 6 and 6 came at the fault. 29, 38 and 25 payments failed | met on one seed | |
| `gateway-upgrade` | 2, 2 and 3 s. No reset, refusal or failure | met | A drain of 469 s |
| `gateway-killed`, its main process | 9, 8 and 9 s. No failure or lost outcome | met | 7 lost outcomes |
| `origin-lost-later`, for 45 s. The caps allow 80% | 68.8%, 70.7% and 69.1% on time meanwhile | 72%: **missed** | |
| The same: failed, of steady merchants' requests and of others' | 0.7% and 22%; 4.1% and 20%; 4.5% and 20% | No worse than others: met | |
| `origin-lost`, where the merchants began 15 s before | 54.4%, 58.0% and 58.5% on time. Of their requests 37 to 39% failed, and of others' 6 to 8% | **missed** | 68 to 80% of theirs failed |
| `slow-voter`, and then a gateway off, at half load | 10, 14 and 8 payments failed, and 8, 5 and 5 beside a dead voter | No worse than a dead voter: about met | 26 to 29% refused |
| `site-power-off`, the busiest of eight | 55, 47 and 45 s. 97.2%, 95.5% and 98.5% of moved connections survived | | 44 to 50 s |
| `all-restart`, after 2 s without power | 75, 50 and 52 s | 25 s: [**missed**](../decisions/admission/a-backlog-after-an-outage.md#why-a-power-cut-of-2-s-still-costs-50) | 49 to 55 s |

No run exceeded a cap, or ran a payment twice. Where demand was over the caps, [only 91 to 94%](../../docs/operating/capacity.md#slow-applications) of them was used, which breaks promise 3, as did 17 late refusals in one run of `slow-voter`.
Promise 5 was broken by 17 to 42 [timeouts](../../docs/lab/checks.md#timeouts) in `site-power-off`, whose clients wait no longer than the slowest route takes, and by two in one run of `all-restart`.

## Scenarios on 0.3.0

`seawall-lab run scenarios/NAME.toml --out DIR --seed N --scale 2000`, on commit `8636717`, with seeds 611, 612 and 613. Each run had 8 cores of a 32-core AMD EPYC
virtual machine, beside other runs. [The journal](cost-of-the-fixes.md) has the same runs on 0.2.0. Unless a row says otherwise, these runs had `expect_continue = true`, which is not the default.

| Scenario | On time, by seed | Also |
| --- | --- | --- |
| `mission`, on commit `851d91f` with seeds 611 to 616 | 98.7%, 98.8%, 98.8%, 98.7%, 98.9%, 98.5% | |
| `slow-app` | 93.7%, 94.3%, 94.6% | |
| `slow-app` without `expect_continue`, **which is the product's default** | **71.5%, 70.8%, 72.6%** | About 1,650 refusals, since a slow application [cannot then use its cap](../../docs/operating/capacity.md#slow-applications) |
| `over-cap` | 82.8%, 82.7%, 83.3% | 97.6%, 97.5% and 97.5% of the cap used; 2,292, 2,315 and 2,114 answers of 503 |

No run exceeded a cap or had a strict hang. All five promises were kept, but for 4 needless refusals in one run of `slow-app` without `expect_continue`. Another of those three
was short of CPU. Demand in `slow-app` never exceeds the caps, so their use is not judged there.

These have seed 731, at 1:2000 on 6 shared cores. None exceeded a cap.

| Scenario | On time | Promises broken |
| --- | --- | --- |
| `faults-smallest`, twice | 56.4%, 56.0%. 0.2.0 had 66.1%, since its store resumes 8 s sooner after a power cut | |
| `controller-lost`, which fills the cores | 51.8% | **3**: the cap unused in 5 spans, 70 late refusals or receipts, 2 needless refusals. **5**: 40 late resets |
| `rule-failures`, which fills them too | 58.0% | **3**: one span at 92.6% of the cap, one refusal after 2.07 s |
| Those two with `--set sites.count=8 --set rules.changes_per_s=2000` | 76.1%, 64.5% | |
| `full-link`, twice. Its only site loses 85% of packets | 15.3%, 15.1% | **5**: 4 and 11 [timeouts without a reset](../../docs/lab/checks.md#timeouts). Another 112 and 135 were never heard |
| `retries`, whose clients wait 4 s | 86.1% | **5**: 4 timeouts without a reset |
| `overwhelmed`, which fills the cores | 86.0%. Of 1,395 moved connections, 1,392 survived | None, but a run on 8 cores broke **5** twice |

## The shipped scenarios

`seawall-lab run scenarios/NAME.toml --out DIR --seed N` at 1:1000, on commit `93f9371`. Each run was made once, on an 8-core AMD EPYC virtual
machine of its own. None banned a clean client. A dagger marks a row in which a run filled those cores, which lowers its score.
[The journal](starting-figures.md) has the first release's figures.

| Scenario | Seeds | On time | Moved connections that survived | Promises broken |
| --- | --- | --- | --- | --- |
| `aimed` | 1 | 97.2% | all 1,329 | |
| `bots`, with each of seven behaviours † | 401 | 99.55 to 99.95%; new connections 97.4 to 99.1%. Bots got 7.0% at most | none moved | **3**: 2 waits over 2 s, with `requests` |
| `cold-start` † | 1 | 98.4% | 4,142 of 4,143 | |
| `controller-lost`, with `--scale 2000` | 1 | 77.2% | all 961 | |
| `faults-five-origins` †, **invalid** for want of CPU | 1 | 92.8% | all 1,790 | **3**: 16 waits over 2 s, 3 needless refusals |
| `faults-gateways` | 1 | 97.9% | all 698 | |
| `faults-handshakes` | 1 | 59.8% | 565 of 571 | |
| `faults-overlap` | 1 | 91.5% | 2,803 of 2,804 | |
| `faults-partitions` | 1 | 95.4% | all 2,800 | |
| `faults-smallest` | 1 | 70.2% | all 615 | |
| `forged-clients` † | 1 | 89.7% | none moved | |
| `half-lost` | 1 | 99.95% | none moved | |
| `lossy-moves` | 1 | 68.2% | 1,186 of 1,187 | |
| `machine-loss` † | 401 to 403 | 99.84%, 99.95%, 99.87% | all 8,314 | |
| `merchants` † | 401 to 403 | 99.3%, 98.4%, 96.3% | none moved | |
| `mission` † | 1, 401 to 403 | 98.7%, 98.6%, 98.2%, 98.4% | 4,003 of 4,007 | |
| `mission`, with `flowspec_share = 0.25` † | 401 | 98.8% | all 503 | |
| `moves` | 1 | 99.1% | all 2,357 | |
| `new-merchants` | 1 | 99.8% | none moved | |
| `origin-lost` | 401 to 403 | 96.8%, 97.7%, 96.2% | none moved | |
| `over-cap` † | 401 to 403 | 84.4%, 85.0%, 84.1% | all 127 | |
| `overwhelmed` † | 1 | 90.6% | 998 of 1,004 | |
| `pulses` † | 1 | 99.5% | all 552 | |
| `quiet` | 1 | 99.96% | none moved | |
| `regional` † | 1 | 96.5% | all 1,653 | |
| `retries` | 1 | 92.1% | none moved | |
| `rolling-restart`, on commit `7985cc9` | 1 | 99.75% | all 2,619 | |
| `rule-failures`, with `--scale 2000` | 1 | 64.9% | all 1,834 | |
| `rule-skew` † | 1 | 99.1% | all 1,142 | |
| `shared-uplink` † | 1 | 99.1% | all 585 | |
| `shift` | 1 | 99.97% | all 566 | |
| `slow-app` † | 401 to 403 | 95.5%, 94.1%, 93.8% | 4,892 of 4,893 | |
| `slow-app`, with the caps doubled † | 401 to 403 | 94.6%, 96.0%, 95.9% | 4,617 of 4,618 | **2**: 38 rule writes not acknowledged in time on one seed; the first waited 24 s |
| `upkeep` | 1 | 98.3% | none moved | |

With `--policy static` links stay full. These ran on commit `4ea456d`, with seeds 103, 104 and 105. Each cell gives what broke over the three, and in brackets each one's `hung_strict`.
Every run at 60 sites with 30 KB filled its cores. [The journal](../decisions/flows/nudging-unasked.md#what-is-left) has the causes.

| | As shipped | Clients wait 10 s | Requests of 30 KB |
| --- | --- | --- | --- |
| `mission` | 1 needless refusal (4, 4, 1) | nothing (205, 129, 261) | 1 hang, 3 late resets, 367 waits over 2 s, the cap unused in 6 spans (326, 75, 56) |
| `moves` | Too few survived 2 events of one seed, 1 needless refusal, the cap unused in 1 span (3, 2, 2) | Too few survived 2 events of that seed, the cap unused in 1 span (196, 80, 87) | Too few survived 16 events, 4 waits over 2 s, the cap unused in 6 spans (43, 24, 29) |
| `over-cap` | nothing (150, 57, 15) | as shipped | 1 wait over 2 s, the cap unused in 5 spans (3,130, 1,360, 954) |
| `full-link` | nothing (9, 5, 6) | nothing (1,063, 1,189, 1,130) | nothing (364, 335, 366) |

`churn` and `soak` have not been run on either commit. `full-size` is [below](#on-separate-machines).

## The independent check

[tests/independent](../../tests/independent/README.md) has a client and a judge that a model wrote without reading Seawall's code. Seventeen of its schedules ran 30 times in all,
on 8 cores and on four commits from `ad5c08c` to `35a526d`. None found a duplicate, a wrong or reordered answer, a stale rule or a leak. [The journal](independent-check.md#the-last-run) has every run.

| Schedule | What its last run broke |
| --- | --- |
| `nginx` | **121 to 123 requests in a second, at a cap of 120**, in three runs of five, with no worker frozen at that origin |
| `sluggish`, `shards`, `frozen`, `slow` | Under excess demand, as little as 86%, 87%, 93% and 94% of the caps was used, where 95% is promised |
| `rush` | 14 needless refusals |
| `lossy` | Under up to eight times all sites' capacity, 89% of moved connections survived, and 2 new ones hung |
| `ecmp` | Nothing shown, but the judge fails it for 19 probes that were lost while a machine was dead or frozen |

Five ran again on commit `93f9371`. `rush` was clean. `nginx` passed its cap in one run of three, with **126**, and all but `rush` left over 5% of the cap unused. In that run and three others the judge also found its own clients stalled.

## The tunnel

`build/bin/bench-mesh`: CPU time for one packet, both ends together, over loopback, on an idle 8-core AMD EPYC virtual machine.
The target of 2 µs for a payment's mix is **missed**. Receive offload is off, since it would merge packets for different threads.

| Packets | µs each |
| --- | --- |
| One at a time | 11.4 to 11.7 |
| A payment's mix of sizes, in bursts of 64 | 2.9 |
| Large bodies, in bursts of 64 | 3.3 to 4.6 |

## Control traffic

`build/bin/bench-control` runs real meshes of 60 sites, 60 sites of 4 machines and 300 sites in the lab, each with 6 gateways, 3 controllers, 1,000 rule changes a second
and 50 clients. It takes 30 GB. One run, on an idle 32-core machine:

| KB/s received, and sent | 60 sites | 300 sites | For each site, 300 over 60 |
| --- | --- | --- | --- |
| A site | 20.8, 23.7 | 20.5, 23.2 | 0.98 |
| A gateway | 131, 138 | 501, 522 | 0.76 |
| A controller | 389, 309 | 1,495, 1,159 | 0.76 |

A site took 0.012 of a core, and 0.013. It has sessions only with gateways and controllers, and
[the directory's stream](../decisions/flows/flow-directory.md) does not grow with the number of sites. On 8 cores the larger mesh is at the
limit: it came up in one of two runs.

A machine of a site costs the mesh what a site does. These ran on 8-core virtual machines, with the larger lab spread over four.

| A gateway's cores, and what it sends | 60 sites | 60 sites of 4 machines |
| --- | --- | --- |
| The mesh above | 0.14, 155 KB/s | 0.24, 467 KB/s |
| The directory of 4 million connections that last 300 s, by `bench-control directory` | 0.21, 38 Mbit/s | 0.35 (target 0.25, **missed**), 147 Mbit/s |

`mission` with `sites.machines=4` was 98.8% on time and kept every promise. Its leading controller sent about 460 Mbit/s, for 50,000 rule changes a second.

## On separate machines

These ran on 68 8-core AMD EPYC virtual machines, joined by a tunnel that uses their cores. At any time a few of them had 2 to 4 cores stolen by their hosts.
The mesh had 60 sites and 30 gateways, since the scenario's 15 do not fit such machines. `shards.toml` sets `gateway.max_connections = 500000`. Each is one run on seed 1, shortly before commit `89fa66b7`.

```sh
seawall-lab node scenarios/full-size-faults.toml --out run-$I --machine $I --machines $ALL --start $T --scale 1 \
  --set origins.gateways=10 --settings shards.toml --place clients+sites=34,gateways=30,applications=3,controllers=1
```

| | |
| --- | --- |
| Load | 296,851 keyed requests a second over 4 million connections. Routes shift, and a site, a gateway and the leading controller fail. There is no flood |
| On time | 91.5%, so the target of 95% is **missed**. 98.95% were answered, with waits of 391 ms at the median, 15.8 s at p99 and 39.3 s at p99.9 |
| Seawall's CPU | 116 cores at gateways, so the target of 66 is **missed**. A request took 391 µs there, 144 at sites and 4 at controllers |
| Promises 1 and 4 | Kept. No request ran twice, in 63 million cases |
| Promises 2, 3 and 5 | **Broken**, by 8 slow acknowledgements, 893,711 needless refusals and long waits, and 1,067 hangs and late resets |
| `full-size.toml`, with `--flood-scale 100` | About 76% on time by the machines' progress lines, which is **missed** too. The run was not judged |

[The journal](full-size.md) has the figures round each failure, and what limits them.

## A gateway beside nginx

[`bench-gateway`](figures-by-part.md#the-gateway) ran commit `f08f9924` and the first tree with shards, `69bbb6f`, in turn, three times each, on a 32-core AMD EPYC virtual machine.
Four instances ran side by side on cores of their own, and shared the caches and the disk. Each had `--seconds 1` and one row of these arguments:

| Cores | Arguments |
| --- | --- |
| 14 | `--only cost,latency,overload --gateway-cores 2 --connections 40000 --sites 16 --rate 11000` |
| 6 | `--only mission --gateway-cores 1 --connections 20000 --sites 4 --rate 5000` |
| 6 | `--only small,large`, and then `--only idle --gateway-cores 2 --connections 60000 --sites 4` |
| 6 | `--only slow-shard`, and then `--only storm` |

| | `69bbb6f` | `f08f9924` | Target |
| --- | --- | --- | --- |
| Keyed requests a second on two cores; nginx carried about 20,000 | 16,100, 12,800, 16,700 | 20,100, 19,200, 20,500 | |
| µs of CPU for each, voters included; nginx took 95 to 100 | 149, 191, 145 | 113, 118, 114 | |
| That, times nginx alone | 1.50, 1.93, 1.52 | 1.13, 1.17, 1.15 | 1.25: met |
| The same, times nginx behind wireguard-go | 1.18, 1.31, 1.30 | 1.01, 1.13, 0.84 | 0.7: **missed** |
| p99 beyond the claim at 70% of the peak, in ms; nginx had 4 to 28 | 77, 45, 33 | 46, 66, 46 | 25: **missed** |
| Share of the peak that is answered 4 to 9 s into twice the load | 0.59, 1.05, 0.75 | 0.57, 0.55, 0.51; see below | 0.9: **missed** |
| The same from 2 to 10 s, for a shard with a third of a core | 0.49, 0.47, 0.58 | 0.79, 0.70, 0.88 | 0.9: **missed** |
| Share that it answers of 80% of its peak, 10 s later | 0.70, 0.70, 0.76 | 0.98, 1.08, 1.00 | 0.97: met |
| Requests of open connections that fail in a reconnect storm | 50, 25, 11 | 0, 0, 0 | 0: met |
| What the storm adds to their p99, in ms | 513, 497, 384 | 78, 368, 76 | 100: **missed** once |
| Hot connections, 400 B and 600 B: requests a core, site included | 23,400, 20,100, 23,300 | 19,700, 17,700, 20,600 | |
| That, times wireguard-go and HAProxy | 2.76, 2.39, 2.44 | 2.30, 2.27, 2.13 | 2: met |
| Hot connections, 4 KB and 16 KB: requests a core, times HAProxy alone | 0.32, 0.32, 0.34 | 0.50, 0.39, 0.50 | 0.5: **missed** narrowly |
| An idle TLS connection, in KB; nginx takes 19.1 | 1.67, 1.70, 1.68 | 1.64, 1.71, 1.67 | 9: met |

Shards now [close fewer connections](../decisions/admission/shortage-of-cpu.md#a-general-surge) than `f08f9924` did. At twice the load they answer 0.75, 1.12 and 0.80 of the peak, so the target is **missed** in two runs of three.
Those runs had the first row's arguments, but `--rate 15000` and no nginx. The other rows have not been measured again.

Only one origin has clients here, which [flatters the voters' cost](../decisions/mesh/batching-by-round-trip.md#only-one-voter-is-waited-for). At 70% of the peak, the 16 sites took 140 µs a request, since each carried under 900 a second.

`--only origin --gateway-cores 16 --connections 1300000 --rate 120000 --sites 16 --hold 60` was tried once, alone on that machine, and stopped after 330 s. nginx opened its connections in 70 s.
Seawall had not opened all of its own, so there is no figure.

## Short of CPU

`bench-gateway --only slow-site,slow-supervisor` gives one role a small part of a core, and offers twice the peak that it then has. These runs had 4 or 5 cores of a busy
virtual machine whose speed drifts, so a share can pass 100%.

| Short of CPU | Answered from 4 to 20 s into the overload; the target is 90% of the peak | Answered of 80% of the peak, 10 s later |
| --- | --- | --- |
| A site, with 5% of a core | 89%, 104%, 109%, 125% | All |
| A supervisor, with 1% | 21%: **missed** | All |

A site with 1% of a core answered nobody. A shard's figures are [above](#a-gateway-beside-nginx). `slow-voter` gives no steady peak yet.
