# Looking for what the care over distant damping seemed to cost

The prices below are a candidate, and **not in the product**. The last section says why.

## The problem

After [distant damping](steering-distant-damping.md) and the [review of constants](steering-constants.md), the planner scored less without help from upstream
than the released one, took twice as long, and once added 39 ms to p95. We wanted to know which change cost what.

## Is the loss real?

On 28 fresh seeds (401 to 428) the new planner had 8 ± 4% more misses over four scenarios. Most of that is under the six other routing habits.

| Planner | Mission | Regional | Thin links | Other habits | Percent more misses |
| --- | --- | --- | --- | --- | --- |
| Released | 98.27 | 96.18 | 93.14 | 97.29 | 0 |
| New | 98.23 | 96.06 | 92.85 | 96.57 | 7.7 |
| New, with 17 changes switched back | 98.20 | 96.21 | 93.23 | 96.18 | 7.0 |
| The same, and a tenth of the price on AS paths | 98.06 | 96.00 | 93.56 | 95.98 | 8.1 |
| The six best switches of the first batch below | 98.18 | 95.83 | 93.08 | 96.47 | 9.0 |
| About the candidate, with the square of harm and several exits | 98.16 | 95.87 | 93.61 | 96.75 | 3.9 |

The last column is good to 3.7. So **we did not find the cause**: it is not the price on AS paths, and not the sum of those 17. We did not switch back silence as
evidence, the old term for large sources, the old heats and rests, or the penalty that grew with each change. Those are left to try, together.

## One switch at a time

Every run got a random half of the switches, and its twin the other half. Figures are percent more misses, good to about 2.5, from
three batches of 448, 320 and 461 runs. The fifth row above is the warning: six switches that promised 20% together gave nothing when run together.

| Switched back | Effect | In the candidate |
| --- | --- | --- |
| A tenth of the price on AS paths while shaping | -3.3, then 2.8 | No |
| The same under a flood that is not seen to move | -0.4, then -1.9 | A fifth, once the flood has stayed 35 s |
| The lab's own 1,000 km and tenth that ignore length | -3.7, then -2.5 | No. The worlds span 500 to 2,100 km and 4 to 18% |
| Weaker imagined floods, from 0.5 of capacity; then from 0.38 | -4.4; -4.9 | Yes |
| Twice the price of a change in shaping; then four times | -2.6; -2.9 | Yes |
| Half the effort in shaping | -3.6 | Yes, since it is quicker |
| The square of a site's harm under attack | -2.6 | No. An endless flood then drew changes for 20 minutes |
| A fixed price for a change, and not one by trouble | -0.1, for 19 more changes | No |
| Three drafts under attack; a fourth round; not learning prepends | 2.5; 1.4; 1.4 | No |
| More sampled networks; guessing growth; more tries in the fit | 2.0; 4.1; 3.4 | No |
| The old moves; distance under attack; dearer moves in shaping; a minute of loads | -0.6; 0.5; -1.5; -3.1 | No |

| New idea | Effect | In the candidate |
| --- | --- | --- |
| Half the weight on imagined regional floods | -2.0, then -3.6 | Yes |
| Four times the price on moving clients under attack | -1.2, then -4.4 | Yes |
| 0.1 and not 0.06 for each 1,000 km past 8,000 | -5.8, and 4 ms off p95. At 0.15: 2.2, and 9 ms | Yes |
| As many routers in a zone as a neighbour is seen to use exits | 1.7, then -3.2 | No |
| Grafting one neighbour's actions from the other drafts | 2.0 | No |
| A price on withdrawing a link that has clients | -0.4 | No |
| 40% of the refining | -5.2, then 3.2 | No |

The price on AS paths does nothing to the mean, but it can trap a bad seed. On seed 403 the planner foresaw 5.7% of misses for a minute and changed almost nothing. From the same
baseline, a tenth of the price took that run from 95.0 to 97.1, and `regional` on seed 415 from 89.1 to 91.0. With the candidate's fifth, and a tenth of transits damping, the mission cut off no network on 27 seeds.

One trial cut two networks off in `aimed`, on one seed of 28. So the price under a moving flood went from 8 to 12, and its change penalty from 3.5 to 4.5 to keep the changes down.

## Result

Seeds 301 to 324, without help. They were run twice, because the square of harm was taken out after a test failed on it.

| | Released | Now | Candidate |
| --- | --- | --- | --- |
| `mission` | 98.16 | 98.05 | 98.24 |
| `regional` | 96.02 | 95.84 | 95.92 |
| Thin links | 94.02 | 93.32 | 94.03 |
| Other habits, on 12 seeds | 97.3 | 95.9 | 96.6 |
| `aimed`, and its changes | 91.98, 148 | 91.88, 68 | 92.19, 70 |
| Most added to p95 | 11 ms, on other seeds | 39 ms | 13 ms, or 22 with thin links |
| Longest plan at 60 and 300 sites | 0.8 s, 4 s | 2.1 s, 11 s | 2.2 s, 8 s |

A mean is good to 0.17 in the mission and 0.25 to 0.5 elsewhere, so only the gain with thin links stands out, and it does so on both sets of seeds.
Halving the shaping effort did not shorten the longest plan at 60 sites.

## Why it is not in the product

The model's test that filters gain a tenth under a flood of pure TCP, on 12 sites with thin links, fails with the candidate, with 0.93% of misses against 0.98% without filters. Taking back the price on moving clients
made that 1.46% against 1.16%. We took it for noise, and summed seeds 1 to 4. Filters then gave 4.46%
against 4.01%, so they did harm. Today's planner fails that sum too, and so passes the test only on its one seed. The cause is not known, and comes first.
`Planner.GainsFromFiltersUnderPureTcpOnSeveralSeeds` takes that sum, and is expected to fail: filters give 1.12 times the misses.
