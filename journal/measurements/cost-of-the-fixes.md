# What the fixes cost

68f4c9e against dc703ba, in turn on an idle 32-core AMD EPYC virtual machine, three runs each. Each bug's own file has its other costs.

| | Before | After |
| --- | --- | --- |
| `bench-gateway --only small --seconds 1`: requests a core, against wireguard-go and HAProxy | 1.72, 1.67, 1.80 | 1.55, 1.68, 1.83 |
| `bench-hiding`: µs for a 600 B answer | 1.23, 1.23, 1.25 | 2.13, 2.18, 2.09 |
| The same in gzip | 5.9, 5.6, 5.7 | 6.9, 7.1, 7.0 |
| MB/s of plain JSON | 1,163, 1,143, 1,185 | 857, 832, 851 |
| In gzip | 312, 316, 313 | 281, 279, 285 |
| In br | 362, 444, 447 | 388, 381, 386 |
| In zstd | 400, 468, 612 | 540, 485, 534 |

Hiding is slower, since it searches more spellings. Small requests are level within the noise, with one worse run. Those have no key, so the
ledger's third copy of each answer and a lone gateway's second sync are not in these figures, and have not been measured.

## Whole runs

68f4c9e against 8636717 on the same kind of machine, in turn, with seeds 611, 612 and 613: `seawall-lab run scenarios/NAME.toml --seed N --scale 2000`, side by side on 8 cores each.
Each commit is judged by its own lab, and the later is the stricter. No run exceeded a cap, or had a strict hang.

| | Before | After |
| --- | --- | --- |
| `mission`: on time | 98.6, 98.9, 98.9% | 98.2, 98.4, 98.0% |
| `slow-app`, with `expect_continue` | 94.2, 94.3, 96.3% | 93.7, 94.3, 94.6% |
| `slow-app` without it, **which is the default** (`--set origins.says_continue=false`) | the same | **71.5, 70.8, 72.6%**, with about 1,650 refusals where there were none |
| `over-cap`: on time | 83.1, 82.8, 83.6% | 82.8, 82.7, 83.3% |
| `over-cap`: use of the cap | 98.2, 98.6, 98.6% | 97.6, 97.5, 97.5% |
| `over-cap`: 503s, where a reset at the SYN would be better | 3,007, 3,055, 2,894 | 2,292, 2,315, 2,114 |

All five promises were kept, but for 4 needless refusals in one run of the default `slow-app`. Another of those was short of CPU. The demand in `slow-app` never exceeds the caps,
so their use is not judged there. The mission is worse on all three seeds.

## The mission again

The lab's links had changed too, so each program was run in each lab: 68f4c9e and 851d91f, seeds 611 to 616 at 1:2000, four side by side on 8 cores each. All 24 runs kept the five promises.

| Lab | Programs | On time, by seed | Mean |
| --- | --- | --- | --- |
| Old | Old | 98.67, 98.87, 99.16, 98.68, 99.29, 97.93% | 98.77% |
| Old | New | 98.94, 98.66, 98.99, 98.80, 98.45, 98.47% | 98.72% |
| New | Old | 98.69, 99.01, 98.94, 98.71, 99.09, 98.70% | 98.86% |
| New | New | 98.70, 98.75, 98.77, 98.74, 98.85, 98.49% | 98.72% |

The gap of 0.6 points did not come back. What is left is about 0.1, with the new programs behind in 7 of 12 pairs. Two costs showed in every pair: the median wait is 3 to 21 ms longer, at about 250 ms,
and a site takes 12 to 17% more CPU. Which fixes cause them has not been traced.
