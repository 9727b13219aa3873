# Figures of single parts

These are measurements of one part at a time, taken as each was built. Most are of an earlier release, which the text names,
and were not repeated. [The benchmarks](../../docs/benchmarks.md) have the current figures.

## The filter

From `build/bin/bench-filter` on AMD EPYC virtual machines whose hosts were shared: five runs on idle ones with 32
cores, three with Linux 6.18 and two with 7.3, and three or four on one with 8 cores and Linux 7.3. Each range is over those runs, of the median of five or
eleven turns in each. Every timed frame's fate is checked.

The first row's 8-core figure is the median of five runs of this version. The rest is from 0.1.0, whose flow table was half the size. **These are program costs, not link rates.** XDP programs run under `BPF_PROG_TEST_RUN`, which sends nothing, and the
cost of an empty program is subtracted. The mission's mix is 40% SYNs, 25% ACKs and 35% UDP, each from a new source,
against 4 million flows and 1 million rules that change 50,000 times a second.

| Work | Peer, in the same run | 32 cores | 8 cores | Target |
| --- | --- | --- | --- | --- |
| The whole filter in XDP, on the mission's mix | The kernel's trie, hash map and cookie helper | 62 to 132 ns, 5.2 to 10.1 times | 215 ns (196 to 246), 6.0 times (5.4 to 6.9) | 10 times: **missed** in all runs but one. 100 ns: met in two |
| A lookup in 10,000 addresses, 10% blocked | xdp-filter 1.3.1 | 14 to 31 ns, 1.9 to 3.1 times | 20 to 35 ns, 2.1 to 4.8 times | 2 times: met in all runs but one |
| The same, 90% blocked | xdp-filter | 12 to 24 ns, 2.2 to 4.0 times | 22 to 27 ns, 2.1 to 3.3 times | 2 times: met |
| A SYN answered, with all options | The same program on the kernel's cookie helper | 35 to 57 ns, 2.6 to 3.1 times | 42 to 55 ns, 2.7 to 3.1 times | 2 times: met |
| The same through the whole filter, with limits and no rules | | 45 to 85 ns | 56 to 123 ns | |
| Natively, in batches, on one core | One at a time: 5 to 10 million packets/s | 16 to 28 million packets/s | 18 to 23 million | 50 million: **missed** |
| The same on all cores | | 360 to 504 million packets/s | 112 to 134 million | 900 million on 32: **missed** |
| Processor time on a TAP device, less the sender's | The batch filter on AF_XDP | | 323 to 484 ns in XDP, 1.5 to 1.7 times | |
| Loading 1 million rules | | | 0.13 to 0.21 s | 1 s: met |
| Changing single addresses among 1 million rules, on one core | | | 4.2 to 6.9 million a second | 250,000: met |

`bench-filter families` times the mission's mix in each family, with a million rules of that family. On a heavily loaded 32-core machine, two runs had 299 and 218 ns for IPv6 against 197 and 143 for IPv4, or 1.52 and 1.53 times. The target of 1.5 is **missed**.
SYNs alone took 2.9 times as long in the first.

The first row is bound by memory. A SYN reads one line of the 4 MB atlas and an ACK one of the 3.6 MB of sketches. On a busy host a core
keeps little beyond its own 1 MiB of cache, a miss costs 180 ns, and XDP cannot prefetch. `bench-filter roofline` measures that: those reads alone cost 52 to 78 ns a frame, on top of
74 ns of instructions. [The journal](../decisions/filter/filter.md#the-roofline-and-why-100-ns-is-out-of-reach) shows why smaller tables do not close the gap. The native filter is
bound by its instructions. A change to a wide prefix costs a lookup for each /24 in it, and at most a redrawing of the atlas,
which is about half the time of loading.

In `seawall-lab run scenarios/forged-clients.toml`, on one of those machines, 84,000 SYNs a second bore the addresses
of 12 clients. All 208 requests on new connections were answered, 83% within a second and 99% within 1.7 s.

## Connections

Of 0.1.0. The benchmark ran on a 32-core AMD EPYC virtual machine that other work shared. The scenarios ran at 1:1000, on 8 cores.
[journal/flow-directory.md](../decisions/flows/flow-directory.md)
has the cost of the directory at 60 and 300 sites, and benchmarks.md the survival in each scenario.

| What | Result | Command |
| --- | --- | --- |
| Clean packets through a site, both directions counted, on 8 cores that also run the clients and six echoing gateways. The card is a TAP device | 1.10 to 1.37 million a second in three runs, none lost or out of order. 3.0 to 3.8 µs of a thread for each. The main thread waited 17 ms at most | `build/bin/bench-site` |
| 600,000 of 4 million flows arrive at a site that never carried them, among 6 million forged ACKs | None dropped, and no forgery reached a gateway | `build/bin/bench-flows` |
| A starting site copies 4 million flows, with six gateways on the same thread | 2.4 s with the machine idle; 3.8 to 5.0 s without | the same |
| A gateway's 670,000 modelled clients wait 10 s, two in five behind links that lose 85%; on virtual time | 99.5% of their requests answered, and none hung. 0.6 cores before sealing; 127,000 packets/s from the busiest site, for six gateways | `build/bin/bench-full-links` |
| 4 million open flows, and 13,000 closes a second that are never confirmed; on virtual time | At most 4.27 million flows of 4.5, and no refusal. None of 894,000 replays reopened one | the same |
| On time round a 15% shift, in the worst 5 s of the 30 before and of the 30 after | 99.1% before, 99.4% after | `seawall-lab run scenarios/shift.toml --set rules.initial=5000 --set rules.changes_per_s=1000` |

## BGP and sites

Of 0.1.0. From `build/bin/bench-announce`, the worst of 20 rounds, on a 32-core AMD EPYC virtual machine that was
otherwise idle. The neighbour is a second BIRD, and each figure includes asking it.

| | |
| --- | --- |
| From a change of plan until the neighbour shows it | 46 ms |
| From a lapse until the neighbour has no route and the daemon knows that | 16 ms |

On time with real packets, from `seawall-lab run scenarios/upstream-filters.toml --seed 2 --flood-scale 4000` on 2 cores, which were short of CPU.
Its four sites get three times their capacity. Each figure is one run, with the model's in brackets.

| Flood | No Flowspec | Every transit enforces |
| --- | --- | --- |
| Mixed | 40.8% (28.7) | 75.5% (79.8) |
| SYN and ACK alone | 43.0% (28.7) | 73.4% (66.4) |

Both runs under SYN and ACK lost more than 5% of some moved connections, and the mixed one without Flowspec kept requests waiting over 2 s. Those are broken promises.

`scenarios/machine-loss.toml` ran on two 8-core machines, with `seawall-lab node`. No route changed, and every moved connection survived. One such machine is
short of CPU for it, and gave 99.4 to 99.9%. In the deployment test, FRR drops a frozen machine after 0.93 to 0.97 s.

| | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| On time | 99.93% | 99.87% | 99.93% |
| In the worst 5 s | 98.8% | 98.2% | 99.0% |

Four sites were restarted in turn with `seawall-lab ctl -- restart SITE`, during `seawall-lab run scenarios/quiet.toml --scale 2000
--set sites.count=4 --set duration_s=70 --set rules.initial=1000000`, on 8 cores. Each restart took 4 to 5 s. Clients
repeated 97 packets in those 30 s and 70 in the next 30. The worst 5 s had 97.0% on time, against 98.8% over the run, and no
promise was broken.

## Steering

`build/bin/bench-steering --only upstream --topology FILE` models seeds 301 to 324, which were not used for tuning. It takes about four hours of
processor time. The table has the mean on time in percent, by `flowspec_share`, with the target in brackets. Misses are in bold.
A mean is good to about 0.15 in the mission and 0.5 with thin links.

| Scenario | No help upstream | A quarter of transits enforce | All do | Static |
| --- | --- | --- | --- | --- |
| `mission` | **98.1** (98.7) | **98.6** (98.9) | **99.1** (99.5) | 78.8 |
| `regional` | **95.8** (96.6) | 97.0 (96.9) | **97.8** (98) | 80.5 |
| `mission` with `link_share = 0.4` | **93.3** (94.2) | 95.6 (95.5) | 98.3 (98) | 71.3 |
| `aimed` | **91.9** (92.5) | 94.2 (93) | 97.0 (96) | 75.9 |
| `mission` on CAIDA's graph of September 2025, 8 seeds | **95.4** (96.7) | **96.5** (97) | **97.9** (98.5) | 50.1 |

Every run beats `static` by 7 points or more. The mission's worst seed scores 95.8 without help. Routes cannot be foreseen well enough to do
much better: told the true ones the planner gains 0.4 points, and with the true senders 1.0.

Without help, `aimed` takes 68 changes on average and 89 at most, and leaves no network without a route. Of the 48 runs with help, one left one network without.

With no help, on seeds 301 to 312:

| Scenario | Mean | Worst seed | Static |
| --- | --- | --- | --- |
| `cold-start` | 97.9 | 96.6 | 80.9 |
| `pulses` | 99.1 | 98.4 | 90.7 |
| `overwhelmed` | 84.9 | 79.9 | 69.0 |
| The mission with a flood that moves every 30 s | 96.8 | 95.1 | 79.3 |
| Without sFlow | 98.1 | 97.0 | 80.9 |
| Without a map or a prefix table | 93.3 | 87.1 | 80.9 |
| With all six other routing habits, as in `--only hardships` | 95.9 | 90.2 | 79.4 |

In `quiet` nothing changes. Shaping adds at most 8 ms to the median round trip to a site, and **39 ms** to p95, against a target of 30.
On 8 seeds with an hour of attack, nothing changed in its last 20 minutes, nor from 15 minutes after its end.

| Time on an 8-core AMD EPYC virtual machine | Measured | Target |
| --- | --- | --- |
| The longest plan for 60 sites, shaping included, on six threads | **2.1 s** | 1 s |
| The longest for 300 sites and 75,000 networks | **11 s** | 5 s |
| One modelled mission, in processor time | **30 s** | 15 s |

With real packets and no help, by `seawall-lab run` on such machines. The model's figure is in brackets.

| Scenario | Seed 301 | Seed 302 | Seed 303 |
| --- | --- | --- | --- |
| `mission` | 98.0 (97.7) | 99.1 (98.7) | 96.6 (95.8) |
| `aimed` | 95.8 (93.7) | 96.4 (92.5) | 95.1 (91.6) |

All six runs were valid, and no network was damped. The model is 2 to 4 points too gloomy in `aimed`, where the target is 1.
benchmarks.md has the other scenarios with real packets.

## Rules

The first table is from 8-core AMD EPYC virtual machines that ran nothing else, one run a row, but for the rows with 20 cores. The others are from a
32-core machine that other work kept busy. Each run has 60 sites unless it says otherwise.
The delay runs from a write's submission until probe packets show it
at the last site. The goal for its 99th percentile is two of the longest round trips plus 200 ms, which is at most 700 ms there.

```sh
seawall-lab run scenarios/quiet.toml --out out --scale 10000 --set rules.initial=1000000 --set duration_s=600
```

For 2 minutes on 8 cores, 0.2.0 gave 50,000 a second, 679 ms at p99 and 1,013 ms at most. The rest of this section is of 0.1.0, whose writes did not wait for the gateways, and which gave 563 ms in that same run.

| With 1 million rules | Acknowledged a second | Delay, p99 | Withdrawals |
| --- | --- | --- | --- |
| That run, 50,000 changes a second for 10 minutes, given 20 cores of the larger machine | 50,000 | 372 ms, and 537 ms at most | 0 |
| The same with the whole lab on 8 cores | 50,000 | 956 ms, which **misses** the goal | 0 |
| `sites.backhaul_loss=0.01`, 90 s | 50,000 | 929 ms | 0 |
| `rules.changes_per_s=150000`, 60 s | 150,000 | 1.1 s | 0 |
| `rules.changes_per_s=250000`, 60 s | 240,000, which **misses** that rate | 1.9 s | 0 |
| The same with 20 cores | 250,000 | 568 ms | 0 |

| In such a 10-minute run | Memory, after 2 and 10 minutes | CPU |
| --- | --- | --- |
| A site | 110 and 112 MB | 3% of a core |
| A gateway, whose ledger was also filling | 53 and 77 MB | 11% |
| The leading controller | Below | 53%, with the other two |
| Each etcd | The same | 13% |

| Other | Result |
| --- | --- |
| `scenarios/rule-skew.toml`, seeds 1 to 3 | The promise is kept |
| `scenarios/rule-failures.toml` | The promise is kept. It plays each row of [the table of failures](../../docs/internals/rules.md#failures), and ends while the last still waits for an operator |
| `scenarios/half-lost.toml` (8 cores), where 6 sites lose half their packets each way for 2 minutes | No lease lapses, and 50,000 changes a second are acknowledged; everywhere in 0.9 s at p99 |
| One site whose flooded, shared uplink loses 50% for 2 minutes | No lease lapses, and 50,000 changes a second are acknowledged |
| `scenarios/shared-uplink.toml` | No site loses its lease, and 50,000 changes a second are acknowledged |
| A site with an empty disk and 1 million rules, 8 sites (`seawall-lab do power_off site:3 disk=empty for_s=2`) | It announces 1.3 s after it starts |
| `seawall rules sync` of a million addresses, 3 sites | Acknowledged in 4.6 s |

### A controller's memory

It follows the number of rules and the size of writes, and not how long the controller has run or how often it has led.
These are resident sizes with 1 million rules and 50,000 changes a second, sampled every 2 s on a busy machine. The range leaves out the
lowest and highest 2%.

| Part | MB | Peak | What bounds it |
| --- | --- | --- | --- |
| `seawall controller`, leading | 235 to 263 | 322 | `rules.capacity`. Only the leader holds the rules |
| `seawall controller`, following | 35 to 68 | 115 | Freed memory goes back to the system within 5 s |
| etcd's heap and program | 65 to 112 | 238 | It holds its last 500 writes, each of about 1 MiB of rules at most. Sending a member a snapshot adds all that is written until 30 s afterwards |
| etcd's database, mapped from its file | 59 to 71 | 72 | The most that it has held: two snapshots of the rules, the log since the older, each user's history and undo, and 20 s of old revisions |

```sh
seawall-lab run scenarios/churn.toml --out out --scale 2000
```

| The most that one controller held, etcd included, in each tenth of those 25 minutes | | | | | | | | | | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Memory, MB | 372 | 384 | 448 | 446 | 417 | 527 | 448 | 449 | 495 | 435 |
| Disk, MB | 247 | 381 | 524 | 524 | 460 | 524 | 524 | 524 | 524 | 524 |

Six faults hit the leader in that run, from the third tenth on, and each takeover is a short peak. Allow a controller 2 GB: by arithmetic,
500 writes of the largest size take about 0.8 GB in etcd.

## The gateway

`build/bin/bench-gateway` runs the clients and every node on one machine, and checks every answer. benchmarks.md has its results.

### Requests a core

In `--only small` and `large`, 256 TLS connections each ask again at once, without keys. A figure is requests for each second of CPU, over both ends of the tunnel and the proxy.

### The mission's shape

Connections are cold, a new one comes for each 23 requests, and claims take 110 ms. There are 60 sites on 32 cores, and fewer in proportion on a smaller machine.
nginx and Seawall get the same cores and clients in turn, so a machine whose speed drifts moves their ratio. The cost is all that runs at origins, voters included.
A run says so if its clients were the limit.

| `bench-gateway --only` | Measures | Target |
| --- | --- | --- |
| `cost` | CPU a keyed request at the most that is carried, on an eighth of the cores with 37,500 connections each | 1.25 times nginx |
| `latency` | p99 beyond the claim's round trip, at 70% of that load | 25 ms |
| `overload` | What is answered of twice that load | 90% of the peak |
| `slow-site`, `slow-shard`, `slow-supervisor`, `slow-voter` | The same while that role has a small part of one core, and what is answered of 80% of the peak 10 s later | 90% of the peak; 97% |
| `storm` | Failures and added p99 on 6,000 open connections, while 12,000 newcomers ask twice as often as they do | None; 100 ms |
| `scaling` | The most that is carried on 2 cores and on 12, or on 1 and 3 of eight | 85% of linear |
| `origin` | The worst 10 s in `--hold` seconds, on 18 of 32 cores or that part of a smaller machine | 120,000/s over 1.3 million connections |
| `idle` | An idle connection, the kernel's objects included | 9 KB |
| `connect` | CPU for a full handshake, one request and a close | 1.1 times nginx |
| `mission` | As `cost`, beside HAProxy and beside nginx behind wireguard-go | 1.25 and 0.5 times |

### Hiding's cost

`build/bin/bench-hiding`, the median of three runs on one core of an idle machine, for JSON that is dense with amounts, dates and addresses. A 600 B answer takes
2.1 µs with its head, which **misses** the target of 2, or 7.0 µs in gzip. A 256 KiB one passes at 850 MB/s, which **misses** the target of 1,250; at 280 MB/s in gzip, 390 in br and 530 in zstd. These figures are of 0.3.0 at commit `dc703ba`. They leave out the search of base64, which slows plain JSON by about a third, and that of archives.

## TLS

`experiment-library-records`, on one core of a busy AMD EPYC virtual machine, in memory:

| | |
| --- | --- |
| A full handshake with X25519 and ECDSA P-256, ticket included | 256 µs |
| Opening a request and sealing its answer, over 10,000 connections | 2.5 µs |

## Floods of requests

With real TLS clients, two gateways, `cap_rps = 200` and customers at a third of the cap, on two or three cores: `tests/faults/run test_request_flood.py -s`.
The table gives the requests answered within 1 s, from 10 s after the flood began.

| Bots | Merchants | Partner | New shoppers |
| --- | --- | --- | --- |
| One script on 1,000 addresses, at 2.5 times the cap | 100% | 100% | 100% |
| Copies of all clients, each from a fresh address, at 1.5 times the cap | 99.8% | 100% | 100% |

`build/test-bin/admission_tests --gtest_filter='Kinds/*'` plays 18 kinds of flood on virtual time, with customers at 33% and at 83% of the caps.
Merchants get over 99% in all of them, and shoppers over 92% in all but those of the first two [limits](../decisions/admission/sharing-by-traits.md#limits-as-built). In its honest surge to 88% of the caps, nobody is refused.

The lab adds distance, and scales the flow tables down. These are single runs of `scenarios/request-flood.toml` at 1:1000, with 5 sites and few rules, on four cores of a busy machine.
The bots begin after 35 s, and borrow a browser and a key. Customers take 78% of the caps. The targets are 99% for merchants, 90% for new connections and, at ten times the caps, 95% for all.

| Bots, from 10 s on | Merchants | New connections | All clean requests |
| --- | --- | --- | --- |
| None | 99.4% | 98% | 99.8% |
| 2.5 times the caps, on kept connections from 2,000 addresses | 99.6% | 83%: **missed** | 97.5% |
| Ten addresses that copy clients, and reconnect 334 times a second | 99.6% | 95% | 99.5% |
| Ten times the caps, on kept connections from 100 addresses, which is 100,000 scaled | 99.1% | 76%: **missed** | 95.1% |
| Ten times one origin's cap, with a handshake each, from 100,000 real addresses | 100% | 93% | 99.6% |
| The same against three origins, which fills the tables and the four cores | 94%: **missed** | 21%: **missed** | 89%: **missed** |

With larger tables that last run had only the cores as its limit. Then 38% were on time, and some refusals took over 2 s.

`build/bin/bench-admission` gives 2.3 µs for weighing a request's source and traits in peacetime. That is 1.2 to 1.6% of a keyed request.

## The ledger

Of 0.2.0, which stored each answer at fewer voters. On AMD EPYC virtual machines, one run each unless several are given.

**Upkeep.** `build/bin/bench-ledger 5000 --upkeep 50000000` writes 50 million keys, without answers, into the stores of three origins with two gateways each. It then changes the
voters under 5,000 claims a second, on 8 cores. No request was refused, 13,000 sampled retries were all stopped, and at the end no voter lacked any of half a million sampled keys.
It takes 20 minutes and 20 GB of disk, and the third origin and the controller take 17 GB of `/dev/shm`. `--second-disk` moves one gateway's store elsewhere.

| Change | Longest wait | Until all keys had moved |
| --- | --- | --- |
| Remove a gateway; add one; replace one | 28 ms; 76 ms; 33 ms | 49 s; 62 s; 79 s |
| Remove an origin; add one; replace one | 20 ms; 77 ms; 32 ms | 7 s, as the controller had the keys; 140 s; 85 s |
| Retire an origin; reinstate it | 97 ms; 518 ms | 204 s; 52 s |
| Lose an origin; regain it | 22 ms; 26 ms | 1 s; 25 s |
| Meanwhile, restart a gateway with its disk; with an empty one | 364 ms; 898 ms | 2 s; 68 s |

**The wait that it adds** is one round trip to the nearest other origin: about 110 ms in the lab, by runs of `quiet.toml` with and without `--set clients.keyed_share=0`.

**Throughput.** `build/bin/bench-ledger 30000 20 1` offers one origin 30,000 keyed requests a second, with the mission's answer sizes, and checks a sample of replays.
All three origins share 8 cores, with no delay between them and no proxy. Over three runs a request took 51 to 54 µs of CPU in all, of which 23 to 25 were on its gateway's loop.
It waited 2.7 to 2.9 ms at the median and 6.9 to 7.6 ms at p99. The store has one voter's figures.

## The ledger's store

Of 0.2.0, on AMD EPYC virtual machines, one run each. "Idle" is 8 idle cores. "Shared" is 4 cores of a busy machine whose host took a quarter or more of their time.
`bench-ledger voters` sends claims, outcomes and repeats over the mesh to one voter, and counts all its threads, but not the kernel's own.
Answers have a median of 300 bytes and a mean of 850. Its rows are idle, with 20 owners unless they say otherwise, and add `--senders 5 --retention 100 --answer-retention 10`.
The voter's network thread is the limit, and [the journal](../decisions/ledger/ledger-under-load.md) has its costs.

| | Measured | Target | `bench-ledger` … |
| --- | --- | --- | --- |
| 15 minutes with expiry, storing every answer | 310,000 keys/s, at 5.05 µs of CPU each; votes take 7 ms at the median and 68 at p99 | 300,000; 5, **missed** by 1% | `voters --seconds 900 --rate 310000` |
| The same on a slower machine | 210,000 keys/s, at 5.8 µs, behind a queue that grew throughout | **Both missed** | The same |
| The same from 72 owners, on a third | 310,000 keys/s, at 6.4 µs; 126 ms and 2,551 | 5 **missed** | With `--owners 72` |
| Without answers, for 30 s | 696,000 keys/s, at 3.5 µs | The same | `voters --seconds 30 --rate 700000 --answer-bytes 0` |
| From 500 owners, for 30 s | 120,000 keys/s, at 10.9 µs; 25 ms and 272. At 150,000 a queue stands | **Both missed** | `voters --seconds 30 --rate 120000 --owners 500` |
| CPU a key at 100,000/s; the same at each of three voters, which also read each other's logs | 9.0 µs; 10.0 µs | 5, **missed** | `voters --seconds 30 --rate 100000`, and `--seats 3` with 2 senders |
| Memory a key, with a billion | 3.2 B, and 3.6 at most during a merge | 12 | `index 1000000000` |
| Finding that a key is new, in that index | 0.23 µs; idle. With no page cached 0.38, or 4 on the shared disk | | The same |
| From a crash to voting, with 100 million keys and nothing cached | 0.61 s idle; 2.6 s shared | 10 | `recovery 100000000` |
| Real power cuts | 36 restarts and 26 million keys, with none lost | | `power-cuts` |

A voter with open claims also reads the last 11 s of its records when it opens, or 8 records for each open key if that is more, which the recovery figure leaves out.

## A controller's restart

A controller that restarts while the others have a quorum copies the store afresh. It votes again after 3 to 5 s, or 5 to 9 s if it led, and
answers calls up to 7 s after that. Those are 15 kills of etcd in a lab of three continents with 200,000 rules, on a busy machine.
