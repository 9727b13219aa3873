# Release 0.4.0, measured

The manual's figures came from four releases, and nobody had run `make bench` since shards were merged. This entry has the runs behind
[the benchmarks page](../../docs/benchmarks.md). All machines were 32-core AMD EPYC virtual machines. The older figures are [kept](earlier-figures.md).

## Beside 0.3.0

`6056eb3` and `4a3b8ec1` ran in turn, three times each, on a machine that did nothing else. Five groups ran side by side, so they shared the caches and the disk.
The host made the first run of `4a3b8ec1` wait 33 core-seconds, and the others about one. Nothing was timed against 0.1.0.

| Cores | Commands, in order |
| --- | --- |
| 10 | `seawall-lab run scenarios/mission.toml --seed 9102 --scale 2000 --set duration_s=110 --set attack.end_s=100` |
| 8 | `seawall-lab run scenarios/quiet.toml --seed 9102 --scale 10000 --set rules.initial=1000000 --set duration_s=30`, `bench-ledger`, `bench-site` |
| 6 | `bench-filter`, which was stopped after 172 s, before the last parts of 0.4.0 |
| 6 | `bench-steering --only mission size --seeds 2 --first-seed 9101 --threads 2` |
| 2 | `bench-hiding`, `bench-mesh`, `bench-announce`, `bench-flows`, `bench-admission` |

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| The mission, % on time. All six runs kept the promises | 98.13, 98.62, 97.43 | 98.58, 98.65, 98.41 |
| Its CPU, in ms a request, which at 150 requests a second is mostly rules and flood | 33.6, 34.1, 35.1 | 35.4, 32.2, 34.9 |
| The gateways' part of that | 8.3, 8.5, 8.7 | 7.9, 7.1, 7.7 |
| A rule change everywhere, among a million rules, p99 in ms | 826, 858, 834 | 512, 403, 545 |
| That quiet run, % on time | 98.46, 97.29, 98.46 | **94.81, 95.52, 94.46** |
| The filter in XDP, ns a packet | 124, 141, 166 | 158, 158, 172 |
| Times the kernel's maps | 5.4, 5.8, 4.7 | 4.8, 4.9, 4.8 |
| Lookups, times xdp-filter, 10% blocked | 2.9, 3.1, 3.2 | 2.9, 2.6, 2.9 |
| The same, 90% blocked | 4.6, 3.9, 3.9 | 4.4, 3.9, 4.5 |
| A SYN, times the kernel's helper | 2.2, 2.8, 2.9 | 2.3, 2.7, 3.1 |
| IPv6's cost over IPv4's | | 1.90, 2.00, 1.58 |
| The native filter, million packets a second on a core | 16.0, 18.7, 15.8 | 12.6, 13.1, 17.1 |
| The same on six | 79, 93, 79 | 71, 77, 83 |
| Clients answered after 1 s, in %, under 67 million SYNs a second in their names | | 98.7, 98.6, 98.5 |
| A site, million clean packets a second | | 1.14, 1.37, 1.26 |
| A tunnelled packet in bursts of 64, µs | 1.84, 2.31, 2.07 | 2.33, 2.06, 3.25 |
| One at a time | 10.8, 13.5, 13.3 | 10.8, 10.5, 11.0 |
| Copying 4 million flows, s. None was dropped | 3.1, 3.0, 2.9 | **3.9, 4.2, 4.1** |
| A neighbour sees a change of plan, ms at most | 44, 49, 43 | 45, 3, 43 |
| Hiding, µs for 600 bytes | 4.6, 5.8, 4.6 | 2.6, 2.5, 4.5 |
| Hiding, MB/s of JSON | 215, 208, 212 | 697, 716, 708 |
| The same in gzip | 144, 139, 132 | 247, 249, 252 |
| Weighing a request when room is short, µs (target 3) | | 3.2, 2.8, 3.2 |
| The ledger from a crash to voting, s | 0.38, 0.38, 0.35 | 0.48, 0.43, 0.49 |
| Its memory a key, with 50 million keys, in bytes | 9.6, 9.6, 9.6 | 10.4, 10.4, 10.4 |
| A voter, µs a key at about 310,000 a second | 4.07, 4.21, 4.12 | Aborted |
| The modelled mission, % on time | 98.54 | 98.51 |
| The longest plan for 60 sites, s | 0.84, 1.02, 0.88 | **2.49, 2.11, 2.38** |
| For 300 sites | 3.0, 4.0, 2.8 | **10.3, 9.1, 10.0** |

**`bench-ledger` aborted, and would have ended `make bench`.** A lone voter holds its replies until another machine has noted how far its disk reaches.
The benchmark threw those replies away, and so got no vote. It now releases them at once. The product was not at fault.

**Three things got clearly worse.** The planner takes over twice as long, for the same score without help from upstream. Copying the directory takes a third longer.
And the quiet run lost three points. At 1:10000 each origin's cap is 12 requests a second, so I suspect the way that so small a cap is divided among gateways and shards, but have not shown it.
Its first run, which the host disturbed, also broke promise 3 seven times and promise 5 once. At 1:2000 the same scenario is 99.79% on time.

## The gateway

The same `bench-gateway --seconds 1` measured `69bbb6f`, the first tree with shards, and `e2955865`, in turn and three times each. Four groups ran side by side, and were stopped after 176 s.

| Cores | `--only` |
| --- | --- |
| 14 | `cost,latency,overload --gateway-cores 2 --connections 40000 --sites 16 --rate 11000` |
| 6 | `mission --gateway-cores 1 --connections 20000 --sites 4 --rate 5000` |
| 6 | `small,large`, then `idle --gateway-cores 2 --connections 60000 --sites 4`, and then for `e2955865` the kinds of traffic below |
| 6 | `slow-shard`, `storm` and `slow-site` |

| | `69bbb6f` | `e2955865` | Target |
| --- | --- | --- | --- |
| Keyed requests a second on two cores | 16,319, 13,436, 16,265 | 17,298, 18,199, 18,429 | |
| µs for each | 145, 179, 149 | 124, 125, 123 | |
| nginx's µs in the same run | 86, 95, 104 | 112, 109, 105 | |
| Times nginx | 1.68, 1.89, 1.44 | 1.11, 1.15, 1.18 | 1.25 |
| Times nginx behind wireguard-go | 1.42, 1.27, 1.09 | 0.85, 0.93, 0.73 | 0.7: **missed** |
| p99 beyond the claim at 70% load, ms | 29, 20, 63 | 71, 59, 99 | 25: **missed** |
| µs a request at 16 lightly loaded sites | 163, 197, 177 | 160, 157, 150 | |
| Share of the peak at twice the load | 0.69, 0.98, 0.77 | 0.80, out of time, 0.72 | 0.9: **missed** |
| The same for a shard that is short of CPU | 0.61, 0.71, 0.48 | 0.74, 0.76, 0.94 | 0.9: **missed** twice |
| Its share of 80% of the peak, 10 s later | 0.91, 0.70, 0.76 | 0.90, 1.06, 1.00 | 0.97: **missed** once |
| Share of the peak at twice the load, for a site that is short of CPU | 0, 0, 0 | 0.89, 1.08, 1.03 | 0.9: **missed** once |
| Failed in a reconnect storm | 14, 66, 19 | 0, 0, 0 | 0 |
| What the storm adds to p99, ms | 501, 634, 487 | -90, 82, 105 | 100: **missed** once |
| Small responses, times wireguard-go and HAProxy | 2.51, 2.35, 2.37 | 2.32, 2.49, 2.20 | 2 |
| 16 KB responses, times HAProxy alone | 0.30, 0.27, 0.31 | 0.42, 0.45, 0.54 | 0.5: **missed** twice |
| An idle connection, KB | 1.72, 1.68, 1.63 | 1.76, 1.81, 1.84 | 9 |

The ratio to nginx is met, but nginx happened to be slower in the new commit's runs. Against its median over all six, 104.5 µs, the ratio is 1.19, and against its best, 1.44.
The p99 is worse than before, at a load that is about a tenth higher.

## Kinds of traffic, and commands

`bench/features/run traffic --exchanges 40`, on commit `39c5cab3` and a heavily loaded machine. These are µs of CPU at three gateways together, as the median of three rounds.
Sixteen Python clients ask slowly, so waking up is most of each figure, and only their ratios mean anything.

| Response | No key | IPv6 | New key | Replay | WebSocket | Passthrough | Detour |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 600 B | 615 | 480 | 1,723 | 1,128 | 160 | 362 | 1,389 |
| 60 KB | 829 | 908 | 3,026 | 1,927 | 551 | 1,124 | 1,808 |

That made passthrough look dearer than HTTP for large responses, but it was the load. These are the three runs of `e2955865` on the quiet machine, with `--exchanges 100`:

| Response | No key | IPv6 | New key | Replay | WebSocket | Passthrough | Detour |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 600 B | 239, 329, 262 | 224, 270, 258 | 766, 907, 733 | 394, 460, 394 | 99, 94, 97 | 208, 205, 196 | 487, 556, 441 |
| 60 KB | 552, 689, 636 | 662, 653, 682 | 1,738, 2,130, 1,976 | 851, 961, 922 | 557, 528, 562 | 562, 546, 597 | 1,268, out of time, 1,155 |

A new key wakes three gateways and a detour two, which fits their cost. I changed nothing.

`bench/features/run commands` found nothing that grows badly, and its figures are in the manual. With `--rules 100 --lost 10`, on a machine that was busier still, every command took 1 s or less.

## The other benchmarks

Each ran once, on a busy machine and the code of `4a3b8ec1`.

| Program | Result |
| --- | --- |
| `bench-directory` | Finding one of 4 million flows takes 537 to 605 ns with 3 to 30 gateways (target 1,000) |
| `bench-forgeries` | Beside 430 forged handshakes a second, every real client is served, for 0.02 cores |
| `bench-full-links` | 99.47% answered and none hung, on 0.59 cores. No replay reopened a flow |
| `bench-control directory` | A gateway spends 0.16 cores and 38 Mbit/s on 60 site machines, and 0.20 and 144 on 240 |
| `bench-filter transports` | AF_XDP costs 1.52 times XDP |
| `bench-judge` | Recording takes 1.5 µs a request. A tenth of a full-size run is judged in 8.5 s, and every planted fault is found |
| `bench-lab-traffic` | Clients and application take 122 µs a request, which **misses** 50 |
| `bench-steering --seeds 1 --first-seed 9101` | `cold-start` 97.7%, `pulses` 99.2%, `overwhelmed` 86.6%, `quiet` 100%. `regional` has 93.2%, which **misses** 94 |

These parts of `make bench` have **no figure for this release**, for want of time on a whole machine: `bench-control meshes`, `bench-steering --only hardships upstream rest`,
`bench-gateway --only connect,scaling,origin,slow-supervisor,slow-voter`, and the rates of `bench-ledger`. Once mended, its voters ran only at 20,000 keys a second, with no wrong vote.

## Every scenario

Each ran once on `4a3b8ec1` with `--seed 9101`, two to five at a time on 8 cores of a machine that other work kept busy. `mission` is above.

| Scenarios | Options |
| --- | --- |
| `failures/*` | `--scale 500` |
| `rolling-restart`, `churn` | `--scale 2000` |
| `full-link`, `lossy-moves` | `--scale 2000 --policy static` |
| `forged-clients`, `upstream-filters` | `--scale 2000 --flood-scale 8000` |
| The rest | `--scale 2000 --flood-scale 8000 --set rules.changes_per_s=2000`, and `--set sites.count=16` in place of the default 60 |

**I packed these too tightly.** My script started another run whenever the running ones used few cores, but starved runs use few cores too. From `full-link` to `bots`, and for most of
`rolling-restart` and `churn`, the cores were full and the machine's load average was in the hundreds. etcd lost its quorum, and writes of rules waited 25 to 46 s. The lab still called those runs valid.
The cores were full again from `moves` on. So most violations below may be the machine's, but only the five repeats show that.
A name that ends in `@2` is a second run with fewer neighbours, and both are listed. Even starved, no run broke promise 1 or 4, or exceeded a cap.

| Scenario | On time | Answered | Moved connections that survived | Seconds with full cores, summed over roles | Violations, by promise |
| --- | --- | --- | --- | --- | --- |
| `failures/gateway-upgrade` | 99.56% | 100.00% | 0 of 0 | 20 |  |
| `failures/gateway-power-off` | 98.16% | 99.95% | 0 of 0 | 41 |  |
| `failures/gateway-killed` | 95.16% | 100.00% | 0 of 0 | 26 |  |
| `failures/origin-lost` | 68.34% | 84.60% | 0 of 0 | 66 | 3: 9 x cap left unused |
| `failures/origin-lost-later` | 72.89% | 83.48% | 0 of 0 | 106 | 3: 7 x cap left unused |
| `failures/slow-voter` | 98.50% | 99.90% | 0 of 0 | 107 |  |
| `failures/site-power-off` | 77.66% | 92.62% | 1983 of 2021 | 41 | 3: 1 x cap left unused; 5: 21 x strict hang |
| `failures/all-restart` | 19.95% | 79.91% | 1293 of 1296 | 66 | 3: 2 x cap left unused |
| `full-link` | 14.21% | 100.00% | 0 of 0 | 96 | 5: 1 x hang; 5: 3 x strict hang |
| `retries` | 74.00% | 94.36% | 0 of 0 | 137 | 3: 13 x excess kept waiting; 3: 8 x late refusal; 3: 1 x needless refusal; 5: 91 x strict hang |
| `overwhelmed` | 84.22% | 100.00% | 1195 of 1195 | 177 | 2: 40 x not acknowledged |
| `controller-lost` | 35.42% | 74.72% | 885 of 909 | 155 | 2: 1 x every site withdrawn; 3: 8 x SYN ignored; 3: 14 x cap left unused; 3: 125 x excess kept waiting; 3: 101 x half-accepted; 3: 923 x late refusal; 5: 267 x late reset |
| `slow-app` | 23.63% | 91.52% | 352 of 354 | 176 | 2: 40 x not acknowledged; 3: 10 x cap left unused; 3: 76 x excess kept waiting; 3: 1 x half-accepted; 3: 366 x late refusal; 3: 1 x needless refusal |
| `rule-failures` | 32.66% | 71.70% | 2430 of 2684 | 214 | 2: 1 x every site withdrawn; 3: 6 x SYN ignored; 3: 4 x cap left unused; 3: 97 x excess kept waiting; 3: 17 x half-accepted; 3: 844 x late refusal; 5: 343 x hang; 5: 49 x late reset; 5: 31 x strict hang |
| `faults-smallest` | 40.29% | 91.00% | 343 of 344 | 81 | 3: 4 x needless refusal; 5: 2 x strict hang |
| `over-cap` | 76.16% | 87.04% | 0 of 0 | 179 | 3: 4 x cap left unused |
| `faults-gateways` | 96.90% | 99.96% | 355 of 355 | 96 | 3: 4 x needless refusal |
| `faults-handshakes` | 61.06% | 99.84% | 194 of 194 | 112 | 2: 40 x not acknowledged |
| `faults-overlap` | 86.83% | 100.00% | 1439 of 1439 | 102 | 2: 40 x not acknowledged |
| `faults-partitions` | 94.44% | 99.97% | 974 of 974 | 107 |  |
| `faults-five-origins` | 84.36% | 99.87% | 494 of 494 | 98 | 3: 26 x late refusal; 3: 9 x needless refusal |
| `http2` | 94.22% | 100.00% | 821 of 821 | 86 |  |
| `shift` | 99.73% | 100.00% | 300 of 300 | 30 |  |
| `lossy-moves` | 71.02% | 100.00% | 355 of 355 | 20 |  |
| `forged-clients` | 100.00% | 100.00% | 0 of 0 | 0 |  |
| `upstream-filters` | 84.74% | 100.00% | 213 of 213 | 0 |  |
| `request-flood` | 88.85% | 99.80% | 0 of 0 | 152 |  |
| `bots` | 98.24% | 100.00% | 0 of 0 | 147 |  |
| `merchants` | 88.44% | 99.95% | 0 of 0 | 46 |  |
| `rolling-restart` | 99.57% | 99.99% | 1616 of 1616 | 820 | 2: 7 x not acknowledged; 3: 11 x needless refusal |
| `slow-app@2` | 60.52% | 99.73% | 570 of 570 | 0 |  |
| `churn` | 99.49% | 100.00% | 133 of 133 | 749 | 2: 64 x not acknowledged |
| `rule-failures@2` | 65.93% | 91.38% | 1819 of 1819 | 55 |  |
| `retries@2` | 80.52% | 94.45% | 0 of 0 | 46 |  |
| `overwhelmed@2` | 86.31% | 100.00% | 1123 of 1124 | 0 |  |
| `controller-lost@2` | 76.08% | 95.30% | 745 of 745 | 20 |  |
| `failures/no-failure` | 99.71% | 100.00% | 0 of 0 | 15 |  |
| `failures/leader-killed` | 99.73% | 100.00% | 0 of 0 | 15 |  |
| `failures/slow-disk` | 99.76% | 100.00% | 0 of 0 | 10 |  |
| `new-merchants` | 99.81% | 100.00% | 0 of 0 | 25 |  |
| `quiet` | 99.79% | 100.00% | 0 of 0 | 0 |  |
| `origin-lost` | 96.54% | 99.89% | 0 of 0 | 0 |  |
| `half-lost` | 99.77% | 100.00% | 0 of 0 | 41 |  |
| `failures/two-voters` | 76.92% | 89.89% | 0 of 0 | 56 | 3: 1111 x excess kept waiting; 3: 6013 x late refusal; 3: 5522 x needless refusal |
| `moves` | 95.25% | 99.66% | 1552 of 1552 | 137 |  |
| `aimed` | 94.41% | 100.00% | 2230 of 2230 | 142 |  |
| `cold-start` | 99.50% | 100.00% | 1614 of 1614 | 147 |  |
| `regional` | 98.55% | 100.00% | 1404 of 1404 | 147 | 3: 1 x late refusal |
| `rule-skew` | 93.04% | 99.91% | 1560 of 1560 | 158 |  |
| `shared-uplink` | 92.74% | 99.40% | 477 of 477 | 162 | 3: 1 x cap left unused; 3: 50 x conflict on an unused key; 3: 41 x needless refusal |
| `machine-loss` | 67.94% | 97.89% | 3737 of 3750 | 177 | 2: 3 x every site withdrawn; 2: 47 x not acknowledged; 3: 47 x SYN ignored; 3: 161 x conflict on an unused key; 3: 243 x excess kept waiting; 3: 2 x half-accepted; 3: 403 x late refusal; 3: 709 x needless refusal; 3: 7 x refusal used up the key; 5: 15 x hang; 5: 7 x strict hang INVALID RUN: the lab delivered only 97.6% of the flood that the links would have let through: raise --flood-scale|
| `pulses` | 97.25% | 100.00% | 289 of 289 | 232 | 2: 96 x not acknowledged; 3: 4 x needless refusal |
| `failures/all-restart-later` | 18.34% | 80.23% | 2301 of 2308 | 151 | 3: 11 x SYN ignored; 3: 11 x cap left unused; 3: 2250 x excess kept waiting; 3: 443 x half-accepted; 3: 5519 x late refusal; 3: 40 x needless refusal; 5: 26 x late reset; 5: 1 x strict hang |
| `upkeep` | 97.36% | 99.95% | 0 of 0 | 182 | 2: 40 x not acknowledged; 3: 3 x needless refusal |

Not played here: `failures/in-turn`, `failures/site-power-off-later`. `soak` is in [the release check](release-check.md). The full-size runs have [their own entry](full-size.md).
