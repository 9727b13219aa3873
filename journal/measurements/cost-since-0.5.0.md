# What the fixes since 0.5.0 cost

This compares 9b9bf17b with 5cc7ac4f, in three runs of each in turn, the older first, on a 32-core AMD EPYC virtual machine.

    bench-gateway --seconds 1 --gateway-cores 2 --connections 40000 --only cost --sites 16 --rate 8000 --keyed true

| At the highest step carried | 0.5.0 | With the fixes |
| --- | --- | --- |
| Keyed requests a second | 14,511 / 9,321 / 17,573 | 12,963 / 14,836 / 11,421 |
| CPU at the origin, µs each | 155 / 195 / 130 | 176 / 155 / 181 |
| Times nginx | 1.64 / 1.70 / 1.45 | 1.99 / 1.75 / 1.56 |

The median ratio is 7% higher, and each run with the fixes is above the one before it. The ranges overlap, and the runs of one commit differ by up to a half, so the size of the loss is unsure. It was not traced to any fix.

The benchmark's application speaks HTTP/1.1. The longer wait for one of HTTP/2 is in [the decision on sending again](../decisions/proxy/no-word-frees-a-sent-request.md).
