# What each of the planner's constants is worth

## Method

Two runs of one seed differ by a third in their misses once anything changes the baseline, so one switch at a time on 24 seeds
finds nothing. We gave every run a random fifth of about 80 switches, and regressed the logarithm of its misses on them, seed by seed.

| Column | Runs | Measures | Standard error |
| --- | --- | --- | --- |
| Whole | 1,396 | Mission, regional and thin links, from peacetime on | 2.3 |
| Baseline | 2,139 and 1,125 | The baseline alone, against 200 drawn floods on the true routes | 0.7 |
| Relief | 1,069 | Mission and regional, with the switches set only when the flood begins | 1.3 |

Figures are percent more misses. In the mission 6% is 0.1 points. The seeds were 1 to 128.

## Deleted

| Without | Whole | Baseline | Relief |
| --- | --- | --- | --- |
| The move that pulls a whole site back | -2.5 | -0.3 | |
| Pruning zone by zone | 2.8 | -0.7 | |
| A heat of its own for shaping, and its fall from round to round | -0.6 | -1.0 | |
| A higher price on moving clients while shaping | -3.3 | -1.1 | |
| A price on distance under attack | -3.2 | | -0.6 |
| The square of a site's harm under attack | | | -1.8 |
| Guessing that a flood will grow | 1.0 | | 0.3 |
| Silence as evidence of a choked link, with four constants | -3.6 | | -1.1 |
| Second and third explanations of a sighting | 0.2 | 0.3 | |
| Noise in the order of explanations | -0.5 | 0.1 | |
| Preferring a carrier in the same zone for a missing link | -3.1 | 0.7 | |
| Peers as evidence of place | 1.2 | -0.4 | |
| A second sampling rate for quiet client networks | -1.4 | 0.7 | -0.1 |
| A change penalty that grows with each change | 1.9 | | -0.6 |
| The fourth round of shaping, which spends flaps that the flood needs | -1.7 | 1.7 | |
| Three lengths of rest after a plan, which are now one | | | 1.4 |

## Tried, and kept

| Without | Whole | Baseline | Relief | Why it stays |
| --- | --- | --- | --- | --- |
| The opening cascade of withdrawals | 7.3 | 5.1 | | |
| Skipping hopeless moves | 0.8 | 3.2 | | |
| Moving the large carriers together | -1.3 | 3.3 | | |
| Drawing links of troubled sites more often | 5.4 | 2.9 | | |
| Handing a link's place to a sibling | -4.0 | 2.0 | | |
| Random actions; going back to the start; leaving a zone no exit | 3.0; 2.9; 4.7 | 1.1; 1.1; 0.9 | | |
| The move that changes an exit | 3.4 | 0.0 | | Doubtful |
| The square of a site's harm while shaping | 2.8 | 2.2 | | |
| The term for large sources | | 0.9 | | 3.8 against the mission's flood |
| The steeper price beyond 8,000 km | | -0.6 | | p95 latency grows 8% |
| The limit on a small zone's imagined flood | 2.0 | 0.6 | | Doubtful |
| Doubting some of the map | 4.6 | 0.5 | 2.5 | |
| Worlds that ignore path length | 2.2 | 2.4 | -0.1 | |
| Missing links upstream; margins in the fit | 2.9; 3.6 | 0.8; -0.5 | 0.2; -0.3 | |
| Blaming the winner; insisting on the newest sighting | -1.0; 0.1 | -0.1; 0.6 | 0.2; 0.4 | Doubtful. Both improved forecasts before |
| Our links, and a floor, as evidence of business in a zone | 5.9; 1.9 | 0.8; 1.1 | | |
| Arrivals as evidence of place | -0.6 | -1.0 | | Without a map there is no other |
| A stranger behind each link | -0.5 | -1.0 | 0.4 | A load that no known network explains would be invisible |
| Older load samples | 2.1 | | 2.7 | |
| Scaling zones first; fitting the present last | -2.5; -1.9 | | 0.0; 0.3 | 3.7 in `regional`; floods that move |
| Counting arrivals less under overload | 2.5 | | 1.1 | |
| A price on moving clients under attack | -0.9 | | 2.0 | |
| Ending an outgrown rest | 0.9 | | 1.9 | |
| A price that grows with a link's flaps | -2.7 | -0.2 | -1.1 | 17% more changes |
| A change penalty that doubles, and its reset | 1.9 for the reset | | -2.6 | Announcements must come to rest |

Limits on work, sizes and the vendors' damping figures were not tried.

## Beliefs that the planner shared with the lab

| Belief | Other values tried | Now |
| --- | --- | --- |
| Hidden metrics of 1,000 km | 400: 1.6. 2,500: -0.2 | The worlds span 400 to 4,500 km |
| A tenth of networks ignore path length | None: 2.4. A quarter: 0.4 | The worlds span 0 to 21%, and for our neighbours it is learnt |
| The largest source is 4% of our capacity | 2%: 0.5. 8%: 0.4 | The risk is inverse to capacity, with no largest source |
| One router for each network and zone | | Kept. `exits_per_region` tests it |

A neighbour that heeds prepends uses only its shortest links. We first took "no client on a longer link" as proof that it does, and were wrong
for a whole carrier on both seeds that we watched: the plan had kept that carrier's own favourite exits shortest. Now clients must be seen to leave. That made no error on
four seeds. It gains 1.4% in the baseline, and over whole runs 0.0 points in the mission and 0.2 in `regional`, which is within the noise.

## More search, and acting sooner

| Change | Whole | Baseline | Relief |
| --- | --- | --- | --- |
| Twice the effort | -1.7 | -2.9 | -1.0 |
| Five times, against 2.5 | | -1.3 | |
| Five drafts, not three | -10.9 | -0.3 for six | -4 for eight |
| More worlds to refine in, without more drafts | | -0.2 | -1.0 |
| Half as many sampled networks, which leaves more trials | -3.4 | -2.3 | -1.7 |
| A third of the price for a change | -2.2 | -1.9 | -3.4, for 36% more changes |
| Shifting a whole neighbour three times as often | | -2.4 | |
| Planning after one second of overload | | | -1.9 |
| Never waiting more than 4 s for the ramp | -0.6 | | 2.8 |
| Planning every 8 s, or every 24 | | | -0.6, 3.3 |
| No flap budget at all | | | -5.0 |

Acting sooner does not pay: a plan against half a flood spends flaps that the next one needs. The baseline is near its ceiling too. Told the true routes,
the search loses 3.9% to a drawn mission flood, against 4.3 to 4.7% without.

The mission wants cheap changes and `aimed` dear ones. Halving the price and resting less gained the mission 0.17 points, while doubling it cost `regional`
nothing for a third fewer changes. So the price is now a share of the present trouble. On 30 seeds the mission went from 98.21 to 98.35, and `aimed` from 82
changes to 70, for 0.2 points.

Three ideas failed.

- **Imagining lumpy floods exactly,** by a compound Poisson table for each site. With the true routes the baseline lost 4.7 to 4.9%, against 3.9%.
- **A price on bringing unknown flood to busy sites.** It cost 0.10 and 0.47 points at two weights. A move is also how the planner finds the large sources.
- **Pricing a withdrawal at three times a prepend,** to save flaps: 98.25 against 98.39.

What the mission lacks is knowledge. From the same baselines on 48 seeds, the true routes under attack gain 0.43 points, and the true senders
as well 0.97. The true senders alone lose 0.42, since the guessed routes then put them on links where no such load was measured.

## All together

The parts promised about a fifth fewer misses, and the whole did not deliver it. These are means on seeds 301 to 324, with no help from upstream.

| | Before | After |
| --- | --- | --- |
| `mission`, and its worst seed | 98.16, 95.7 | 98.05, 95.8 |
| `regional` | 96.02 | 95.84 |
| Thin links | 94.02 | 93.32 |
| `aimed`, and its changes | 91.98, 148 | 91.88, 68 |
| Seeds of `aimed` that cut a network off | 21 | 0 |
| CAIDA's graph on 8 seeds: mean, median and worst | 90.9, 96.1, 65.7 | 95.4, 95.8, 93.4 |
| The six other routing habits, on 12 seeds | 97.3 | 95.9 |

So more search about paid for the care over distant damping and for the calm, and no more. On the tuning seeds the mission had seemed to gain 0.15.
Part of that was the luck of picking the best of many noisy switches.

We looked for the loss with thin links and with the other habits, on 24 to 28 tuning seeds each, and did not find it.

| Taken back | Thin links | Other habits |
| --- | --- | --- |
| Nearly all of the price on AS paths | +0.09 | +0.26, with a fourth round of shaping |
| A quarter of the price for a change | +0.08 | |
| Weaker imagined floods and more effort; more sampled networks and four drafts | -0.22; -0.26 | |
| Learning who heeds prepends | | +0.08 |
| The deletion of silence as evidence | | -0.24 |

On the worst of those seeds the planner foresaw 4% of misses where there were 12%, which looked like clients unseen behind a choked link. But restoring
silence moved that seed only from 90.2 to 90.5.

The mission's worst seed had been blamed on Junos's flap budget. Lifting the whole budget under attack gains 0.1 points, and one seed moves by
a point with any change to the baseline: seed 1 scored from 97.8 to 98.7. So the worst of 24 is mostly luck, and the budget stays.

With real packets `aimed` scores 2 to 4 points above the model. We have not found why. The model's TCP is known to be too gloomy at heavy loss, and a real run
starts with its flaps forgiven, while the model's planner has just spent some on shaping.
