# The first release, by its own lab

These are the figures that `ea4fce2` shipped with. Its lab had gentle clients and a gentler judge;
[starting-figures.md](starting-figures.md) measures the same program with the later one.

## The shipped scenarios

`seawall-lab run scenarios/NAME.toml --out DIR --seed N` at 1:1000, on commit `2265bae`. Runs had 8 cores each of a 32-core AMD EPYC virtual
machine, four at a time; `churn` and `rolling-restart` had 4. Each was made once, and was valid. **`full-link` broke promise 5 on both seeds.**
No other run broke a promise. Seed 4 has no TLS.

| Scenario | Seeds | On time | Moved connections that survived |
| --- | --- | --- | --- |
| `bots` | 1, 3 | 99.8 to 99.9% | none moved |
| `churn`, with `--scale 2000` | 1 | 99.6% | all 63 |
| `cold-start` | 1 | 98.7% | all 3,100 |
| `faults-five-origins` | 1 | 96.8% | all 1,690 |
| `faults-gateways` | 1 | 97.2% | all 1,161 |
| `faults-handshakes` | 1 | 63.5% | all 414 |
| `faults-overlap` | 1 | 88.7% | all 3,045 |
| `faults-partitions` | 1 | 96.0% | all 3,001 |
| `faults-smallest` | 1 | 66.7% | all 603 |
| `forged-clients` | 1 | 89.4% | none moved |
| `full-link`, with `--policy static` | 1, 2 | 13.1 to 13.2% | none moved. One hung in each run |
| `half-lost` | 1 | 99.9% | none moved |
| `mission` | 1 to 3 | 98.7 to 99.2% | all 4,174 |
| `moves` | 1 to 4 | 97.3 to 98.8% | all 11,402, of which 1,600 had lost their site |
| `over-cap` | 1 to 4 | 80.9 to 82.2% | all 70 |
| `overwhelmed` | 1 to 4 | 86.4 to 90.7% | 11,834 of 11,843 |
| `pulses` | 1 | 99.4% | all 480 |
| `quiet` | 1 | 99.9% | none moved |
| `regional` | 1 | 96.4% | all 1,522 |
| `retries` | 1 | 90.8% | none moved |
| `rolling-restart` | 1 | 99.98% | all 2,804 |
| `rule-failures` | 1 | 59.1% | 3,540 of 3,541 |
| `rule-skew` | 1 | 99.2% | all 806 |
| `shared-uplink` | 1 | 99.1% | all 781 |
| `shift` | 1 | 99.9% | all 562 |

`forged-clients` and `rule-failures` are at the limit of 8 cores, and can be invalid there.

## The soak

`seawall-lab run scenarios/soak.toml --out DIR --scale 2000 --settings FILE`, where the file sets `ledger.retention_s = 300` so that keys
expire within the run. It is half an hour of the mission's flood with 45 random faults. Seeds 1 and 2 ran once each, on the same commit and 8 cores.
Both were valid and **kept all five promises**, over 272,000 acknowledged requests each.

| | Seed 1 | Seed 2 |
| --- | --- | --- |
| On time; answered at all | 95.4%; 99.99% | 95.1%; 99.99% |
| Connections that moved and survived | all 5,182 | all 5,695 |
| Of about 17,000 connections: reset; timed out for reasons that the lab excuses | 1,995; 100 | 1,900; 16 |
| Networks that damped the route | 0 | 16 |

| The most that one node held, in each tenth of seed 1 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A site's memory, MB | 155 | 156 | 156 | 156 | 156 | 156 | 156 | 156 | 156 | 156 |
| A gateway's memory, MB | 124 | 149 | 145 | 145 | 149 | 149 | 149 | 151 | 152 | 158 |
| A gateway's disk, MB | 29 | 54 | 73 | 76 | 53 | 64 | 67 | 50 | 49 | 49 |
| A gateway's descriptors | 425 | 460 | 455 | 461 | 502 | 495 | 494 | 524 | 489 | 476 |
| A controller's memory with etcd's, MB | 228 | 232 | 285 | 281 | 289 | 273 | 282 | 291 | 298 | 296 |
| A controller's disk, MB | 301 | 430 | 500 | 499 | 497 | 497 | 498 | 499 | 505 | 506 |
| A controller's descriptors | 142 | 134 | 134 | 138 | 138 | 138 | 115 | 137 | 130 | 138 |

A site has 50 descriptors throughout, and one block of disk. The humps in a gateway's disk are gateways that came back with empty disks.
Seed 2 is alike. Disks, descriptors and sites' memory level off. From the fifth tenth to the last, a gateway's memory still rose by 6% and 2% on the two seeds, and
a controller's by 2% and 6%. No longer run was made.

## The independent check

tests/independent has a client and a judge that a model wrote without reading Seawall's code. It ran 20 schedules of
faults on one machine and 6 on four, once each, on the same commit. The journal has the cases and each violation.

| Promise | Outcome |
| --- | --- |
| 1. Exactly once, in order | Kept, over 523,953 acknowledged requests |
| 2. Rules | No stale site and no lost rule, over 690,324 probes. 26 reports on lossy links are explained by lost probes |
| 3. The cap | Never exceeded. **Broken** in two lesser ways: 2 of 358 spans used 94.9% of it, and a frozen origin refused 30 requests while others had room |
| 4. Hidden origins | Kept, over 7.6 million packets |
| 5. Connections | All 13,310 survived in 25 runs. **Broken** in the other, under a flood of up to eight times all sites' capacity: 480 of 500 survived, 8 slow uploads hung, and 5 handshakes were reset or went unanswered |

## Against the baseline

`seawall-lab run scenarios/mission.toml --out DIR --set duration_s=90 --set attack.end_s=80`, on an idle 32-core AMD EPYC
virtual machine. The baseline, `de20a63`, and commit `2265bae` ran in turn, three times each, each with its own
lab. No run was marked invalid or broke a promise. Figures are the median and range.

| | Baseline | `2265bae` |
| --- | --- | --- |
| On time | 97.4% (97.3 to 97.4) | 98.6% (98.5 to 98.6) |
| From a rule's submission to every site, p99 | 731 ms (706 to 1,436) | 549 ms (407 to 550) |
| CPU time, the lab's included | 1,212 s (1,155 to 1,220) | 1,162 s (1,156 to 1,210) |

The labs are not alike. The later one sends its writes to a nearer controller, and its model gives `static` about 71% where the
baseline's gives 82%. The difference in CPU time is within the baseline's range.

## On separate machines

For the faults, ten virtual machines with a 1,500-byte MTU ran 12 sites, 3 origins and 3 controllers under
`seawall-lab node` `--witnesses 2 --real-delay --set sites.count=12`. Each origin had 8 cores, and they were 90,
160 and 180 ms of round trip apart. The two witnesses had 8 cores and the rest 2. The network between them is itself a
tunnel that uses their cores, and their processors vary. Each figure is from one run.

**Faults.** `scenarios/mission.toml` at 1:1000 for 200 s, with half its flood and 5,000 rule changes a second. The machines of
a site, of an origin and of a controller each lost power, and with it their unsynced writes, for 10 to 20 s. Then an origin
was cut off for 15 s, and a controller and three sites for 12 s.

| | |
| --- | --- |
| Promises | All five kept, over 72,308 requests and 13,143 rule probes |
| Connections that moved | 3,612 of 3,612 survived. 2,607 others were reset, and none hung |
| On time; answered at all | 84.2%; 97.6%. Two origins' caps are below the demand |

**Clean load.** This used six 8-core AMD EPYC virtual machines on the same kind of network. Three held an origin each, with two
gateways, and delayed all they sent by 50 ms, so the origins were 100 ms of round trip apart. The other three shared the clients,
the controllers and the sites. To keep the origins alone, the six ran 18 parts of the lab: parts 3 to 5 are the origins.

```sh
seawall-lab node scenarios/quiet.toml --out run-$I --machine $I --machines $ALL_18 --start $T --witnesses 3 --real-delay \
  --set duration_s=30 --set sites.count=12 --set clients.connections=600000 --set rules.changes_per_s=1000 --scale 10
```

Every request is keyed, and demand is 83% of the caps. `seawall-lab check` judged each run over all 18 directories.

| `--scale` | Requests/s | Connections | Commit | On time | Violations |
| --- | --- | --- | --- | --- | --- |
| 15 | 20,000 | 40,000 | `42d1024` | 99.99% | none |
| | | | `be346b0` | 99.99% † | none |
| | | | `be346b0` | 94.2% † | **needless refusal**: 3 |
| 12 | 25,000 | 50,000 | `42d1024` | 99.99% † | none |
| | | | `be346b0` | 100% † | none |
| | | | `be346b0` | 99.8% † | **needless refusal**: 271 |
| 10 | 30,000 | 60,000 | `7bad0ac` | 99.9% | none |
| | | | `be346b0` | 96.2% † | **needless refusal**: 5,847 ‡ |
| | | | `42d1024` | 87.1% | **needless refusal**: 11,695 ‡ |
| 7.5 | 40,000 | 80,000 | `be346b0` | 34% | The run was invalid: the lab's clients started late |

† The mean of the seconds in `timeline.json`. That commit's lab left the score empty if a machine fell silent before time zero.

‡ Also 5 and 26 violations of other kinds, mostly of order. That commit's lab could give two clients' closing requests one key, and
every example that the reports list is such a request.

It stops scaling between 25,000 and 30,000 requests/s, so the goal of 300,000 is **missed** tenfold. The bottleneck is the CPU of
the origins' machines, of which Seawall gets about half. In the second run at 30,000 they were 77 to 83% busy:

| On an origin's machine | Cores |
| --- | --- |
| Four workers | 1.3 to 1.4 |
| Two gateways' main threads | 1.1 to 1.2 |
| Their ledgers, with RocksDB's flushes | 1.0 to 1.2 |
| The lab | 1.5 to 1.7 |
| The network's tunnel, in its main thread alone | 0.6 to 0.7 |

A gateway's main thread ran for 54 to 60% of the time and waited for a core for 31 to 42%. With four gateways an origin, the machine
that was sampled was 92% busy and on time fell to 43% by the live progress. The test bed is close to its own limit too: the other three machines were 71 to 80% busy, mostly with
the lab, and at 40,000 the tunnel of one dropped 8% of the packets it was to send. These runs do not show what larger machines would carry.

These commits moved clients between origins too slowly, and their origins were short of CPU. Either can
cause needless refusals. The first is mended: the independent check's rush on four machines, with delays of 35, 55 and 125 ms, had none.
But it has caps of 120, and the runs above were not repeated.
