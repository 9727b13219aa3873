# What the fixes since 0.4.0 cost

This compares d27f207d with 8dbd70b1.

**The new program is slower on keyed requests at the limit.** Its medians are 11,998 requests/s against 17,932, and 182 µs each against 131 (1.72 times nginx against 1.29; the target is 1.25).
At equal offered load, median CPU at origins is up 8-9% keyed (ranges overlap) and 29-33% unkeyed. Sites use less CPU. Idle memory stays near 1.9 KB.

## Command and hardware

One benchmark: 3 runs of each commit in turn, the older first, no warm-up. All six exited 0.
32-core AMD EPYC virtual machine, 128 GiB, Linux 6.18.44.

    scripts/setup --with-tests; scripts/build release seawall bench-gateway
    B="build/bin/bench-gateway --seconds 1 --gateway-cores 2 --connections 40000"
    $B --only cost --sites 16 --rate 8000 --keyed true
    $B --only cost --sites 16 --rate 8000 --keyed false
    $B --only idle --sites 4

To fit the time, this is smaller than the default (75,000 connections, 60 sites). The cost runs have the connections and sites of the 0.4.0 journal's.

## Figures

Cells give runs 1 / 2 / 3. CPU is in µs a request. "Origin" is gateway + worker + voter. "Limit" is the best step carried.

| Keyed | 0.4.0 | With the fixes |
| --- | --- | --- |
| Limit: requests/s | 17,932 / 18,113 / 14,638 | 11,998 / 14,666 / 11,371 |
| Limit: origin CPU | 123 / 131 / 139 | 182 / 150 / 197 |
| Limit: nginx requests/s | 22,833 / 19,572 / 15,267 | 18,974 / 22,726 / 15,544 |
| Limit: nginx CPU | 87 / 102 / 125 | 105 / 88 / 125 |
| Limit: times nginx | 1.415 / 1.289 / 1.112 | 1.738 / 1.717 / 1.579 |
| 8,000/s: origin CPU | 161.6 / 202.7 / 196.9 | 212.7 / 197.8 / 211.8 |
| 8,000/s: worker alone | 116.0 / 148.0 / 144.1 | 161.0 / 151.7 / 162.1 |
| 8,000/s: site CPU | 177.8 / 202.0 / 199.1 | 160.8 / 142.9 / 155.5 |
| 8,000/s: nginx CPU | 155.7 / 139.3 / 153.0 | 155.3 / 135.4 / 163.6 |
| 8,000/s: p99, ms | 126 / 129 / 129 | 135 / 134 / 131 |
| 12,000/s: origin CPU | 142.1 / 166.9 / 167.0 | 182.0 / 161.3 / 192.9 (a) |
| 12,000/s: worker alone | 106.3 / 123.4 / 128.1 | 140.9 / 128.4 / 151.5 |
| 12,000/s: site CPU | 153.3 / 179.2 / 168.5 | 124.5 / 99.5 / 121.8 |
| 12,000/s: nginx CPU | 140.1 / 126.9 / 136.5 | 132.1 / 119.6 / 147.3 |
| 12,000/s: p99, ms | 133 / 150 / 147 | 269 / 166 / 285 |

| Unkeyed | 0.4.0 | With the fixes |
| --- | --- | --- |
| Limit: requests/s | 23,369 / 26,970 / 22,178 | 25,793 / 9,315 / 26,987 |
| Limit: origin CPU | 87 / 71 / 92 | 79 / 151 / 71 |
| Limit: nginx requests/s | 23,438 / 20,740 / 17,209 | 17,030 / 17,993 / 18,398 |
| Limit: nginx CPU | 85 / 96 / 110 | 113 / 99 / 107 |
| Limit: times nginx | 1.023 / 0.743 / 0.840 | 0.698 / 1.525 / 0.671 |
| 8,000/s: origin CPU | 138.4 / 105.0 / 116.8 | 155.9 / 163.2 / 138.8 |
| 8,000/s: worker alone | 116.4 / 87.2 / 98.9 | 132.0 / 137.8 / 118.6 |
| 8,000/s: site CPU | 195.0 / 166.1 / 171.2 | 176.5 / 172.3 / 149.5 |
| 8,000/s: nginx CPU | 128.7 / 127.7 / 144.0 | 139.6 / 127.1 / 155.2 |
| 8,000/s: p99, ms | 7.5 / 7.0 / 6.9 | 16.35 / 10.7 / 7.75 |
| 12,000/s: origin CPU | 124.5 / 98.3 / 97.4 | 127.2 / 142.7 (b) / 123.2 |
| 12,000/s: worker alone | 108.7 / 86.1 / 84.9 | 111.1 / 123.3 / 108.6 |
| 12,000/s: site CPU | 171.0 / 141.9 / 149.5 | 128.1 / 145.3 / 113.7 |
| 12,000/s: nginx CPU | 110.5 / 121.0 / 135.0 | 129.9 / 111.1 / 123.0 |
| 12,000/s: p99, ms | 26.45 / 7.9 / 7.6 | 10.05 / 158.7 / 25.8 |

(a) Answered only 11,331/s. (b) Answered only 11,510/s. No request was refused or broken at either fixed rate.

| Other | 0.4.0 | With the fixes |
| --- | --- | --- |
| Idle connection with kernel, bytes | 1,878 / 1,863 / 1,858 | 1,862 / 2,144 / 1,912 |
| The same for nginx | 19,058 / 19,058 / 19,057 | 19,058 / 19,059 / 19,061 |
| Wall time, s | 270 / 288 / 255 | 256 / 254 / 272 |
| CPUs' wait for the host, s | 1.4 / 0.9 / 24.4 | 1.0 / 92.3 / 12.4 |

## How far to trust it

- The machine was noisy and each step lasts 3 s: nginx, unchanged, ranged from 85 to 125 µs at its limit.
- The new program's unkeyed 9,315/s came in the run that waited 92 s for the host. When in the run that wait fell is unknown.
- The keyed loss also shows in run 1, which waited only 1 s. The commits' ranges do not overlap for keyed CPU at the limit, or for its ratio to nginx.
- CPU a request falls as load rises, so the 39% rise at the limit partly reflects the lower rate. The fixed rates compare like with like.
- Nearly all of the rise at origins is in the workers. Nothing was profiled or bisected, so no single fix is shown to be the cause.

## Later commits

The same keyed command gave these limits, in three runs of each in turn. The manual has the last row. The ranges are wide, and nothing was profiled.

| Commit | Requests/s | µs each | Times nginx |
| --- | --- | --- | --- |
| d27f207d | 16,383 / 18,048 / 17,959 | 138 / 116 / 123 | 1.53 / 1.21 / 1.36 |
| 79dcc7d1 | 14,636 / 13,214 / 16,142 | 158 / 173 / 147 | 1.62 / 1.88 / 1.52 |
| d27f207d again | 19,562 / 14,671 / 14,789 | 119 / 156 / 145 | 1.29 / 1.58 / 1.32 |
| 4e9406e2 | 17,743 / 9,805 / 9,734 | 128 / 237 / 237 | 1.40 / 2.37 / 2.47 |

## The mission

d27f207d and f85f5c83 ran it in turn at `--scale 2000`, on an idle machine with 32 cores. All six runs were valid and kept the five promises.

| Seed | On time, before and after | Gateways' µs a request, before and after |
| --- | --- | --- |
| 9411 | 98.89%, 99.02% | 7,642, 11,239 |
| 9412 | 98.73%, 98.68% | 8,646, 8,769 |
| 9413 | 97.27%, 97.36% | 8,087, 8,728 |

## The scenarios of failures

Commit 4534e638 ran each of the 15 once, with `--scale 500 --seed 9401`, on four cores of a busy machine. None ran a payment twice, exceeded a cap or leaked an address.
`no-failure`, `gateway-killed`, `gateway-power-off` and `gateway-upgrade` kept every promise. The other eleven broke promise 3, and three of those also 5. `in-turn` broke 2 as well.
The lab found ten of the eleven short of CPU, so they prove little. `origin-lost` was not, and used 93% of its cap, as with 0.4.0.
