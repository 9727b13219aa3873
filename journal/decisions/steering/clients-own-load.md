# Steering when clients fill links too

## The problem

The [full-size run](../../measurements/full-size.md) scales links down 100 times more than clients, so clients take a tenth of all capacity. It was about 76% on time, where the model promised 96%.

To separate links from CPU, I played the same ratio on one 8-core machine, with `--scale 200 --flood-scale 20000`, six gateways and 500 rule changes a second. Seeds 1 and 2 gave 89.7% and 89.4%, and both broke promise 5.
The machines were nearly full, so links cost at most 10 points. My first try had three gateways, whose scaled limit turned away a quarter of the connections.

## Options

The model now counts clients' retransmissions in a link's load, and reports clean load to the planner, whenever `--clean-weight` is over 1.
The table has the mean on time of `seawall-lab model scenarios/full-size.toml --clean-weight 100`.

| Planner | Seeds 1 to 12 | Seeds 13 to 40 | Worst seed |
| --- | --- | --- | --- |
| As it was | 92.9 | 92.4 | 82.8 |
| A: clean load moves with the clients, and is not spread over random senders | 94.0 | | |
| A, and B: the planner foresees retransmissions | 93.5 | | |
| C: an overload by clients alone is left to shaping | 94.9 | 93.4 | 74.3 |
| **A and C, which I kept** | 94.3 | 94.3 | 84.3 |
| A, B and C | 94.6 | 94.3 | 83.2 |

Seeds differ by about 3 points, so a mean of 28 is good to about 0.6. B was the idea that I expected most of. It is in [experiments](../../../experiments/planned_retransmissions/README.md).

I found C by accident. Turning A off for shaping alone changed no digit on any seed, because **the mesh had never been shaped**.
Its clients overloaded a site at the first start, that drew relief, and relief bars shaping.

After these runs I bounded C, so that it cannot withhold relief for good. Shaping gets 72 s, and none while a site is known to be short of CPU. I did not repeat the table with that bound.

## What is not known

At the true ratio, clients are a thousandth of the capacity, and I did not measure A or C there.
When the model reported even that much clean load, one seeded test failed: upstream filters then lost against a flood of pure TCP, with 2.2% of misses against 1.4%.
That test [fails on other seeds too](steering-regressions.md). The unweighted model is as it was, so the test is unchanged, and it does not exercise A or C.
