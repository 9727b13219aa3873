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

When one of two servers that do not say 100 loses power, at 80% of the cap, 53% of requests were refused 90 s later, against 18% before (one run, on busy cores).
