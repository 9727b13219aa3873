# The planner: guessed worlds, annealed together

## The problem

Without steering, about a quarter of the mission's requests are late. An earlier flow model had shown that one central
search beats local rules, and that shaping in peacetime matters most. But its planner knew where every network was,
saw 3,000 requests a second, and faced a gentle TCP. Ours has a map without geography, sees 300 requests a second,
and faces real TCP (see [model-against-tcp.md](../lab/model-against-tcp.md)).

This is the first planner, with eight worlds. [steering-regional.md](steering-regional.md) and [steering-constants.md](steering-constants.md) have what was changed since.

## Policies

On time in the mission, median / worst of seeds 101 to 124, shortly before the planner's work was bounded. Tuning used seeds 1 to 32.

| Policy | On time | Changes | Note |
| --- | --- | --- | --- |
| Static | 76.6 / 66.6 | 0 | |
| Playbook, one change every 32 s | 79.7 / 77.6 | 17 | It has time for five moves |
| Naive withdrawal | 88.3 / 84.9 | 1,092 | 32 sites dark within a minute |
| Planner, no map and no prefix table | 91.7 / 81.9 | 45 | |
| Planner, cold start | 97.1 / 94.0 | 236 | |
| Planner, no sFlow | 98.0 / 96.5 | 69 | |
| Planner, map 50% wrong | 98.1 / 95.6 | 47 | |
| Planner | 98.1 / 96.7 | 47 | |
| The same search, told the truth | 99.0 / 96.2 | 25 | So the goal of 99.5 needs more than knowledge |

## What mattered

Figures here are mean / worst on time over 16 or 32 tuning seeds, in runs cut to 80 to 100 s. Means differ by about 0.2 from
chance alone, because any change leads the search to another posture.

**Placing networks.** The first label propagation put only about 15% of client networks in the right zone. It divided by each zone's share of
our sites, so small zones fed on themselves. Dividing by the share of networks as currently estimated gave 78%.
The first shaping round's forecast of misses fell from 18.7% to 10.2% on the seed that we watched.

**Getting out of traps.** With a fixed temperature, one seed in sixteen scored 86.1. We first suspected the route model, but
five times the search gave that seed 98.6. The landscape is glassy: a carrier uses only its least prepended links, so most
single changes do nothing or are ruinous.

| Search | Forecast misses after one shaping round, mean / worst of 16 |
| --- | --- |
| Moves that keep a carrier's level or its set of exits; fixed temperature | 7.6 / 16 |
| The same, three times cooler | 9.6 / 21 |
| Temperature as a share of the present cost, and a cost that grows only linearly at heavy loss | 5.4 / 8 |
| The same with twice the effort | 4.9 / 7 |

**A cost that does not level off.** With the measured S-shaped curve as its cost, the search gave hopeless sites up, clients and all:
96.5 / 90.4 (median / worst) over whole runs. The forecast still uses that curve, and the search does not.

**Large sources in peacetime.** An even flood hides the real danger, which is one network of 120 Gbps. A term for the chance of drawing
one raised the first seconds of the attack from 96.3 to 96.7. That is near the noise, but weakening it later cost about 0.9.

**A second opinion.** Forecasts were rosy: 2.1% misses where the sites' loads then implied 3 to 5%. Pruning each plan in eight fresh
worlds left the score alone (97.51 against 97.59) and cut changes from 33 to 26. We spent that on a lower price for changes (97.70).

**Coming to rest.** A price that grew with the number of changes did not stop the planner against a flood that ignores
every announcement: it was still trying after half an hour. Now the price also doubles every two minutes, and is reset when misses jump.

**Latency.** A linear price on distance let one seed's p95 grow by 51 ms. A steeper price beyond 8,000 km made the worst of 32 seeds 10 ms,
with no loss of score.

**Distance within a zone.** Clients are summed by zone, and at first they all counted as standing at its most central site. On the deployment
guide's mesh that is Amsterdam, by a tie, so shaping prepended Frankfurt to save 365 km that nobody travelled, with the same forecast of misses.
The guide's test caught it only when that round of shaping fell within an upgrade, so we first suspected the handover. Now a zone's own sites all count as
equally far, at their mean distance from the centre. That mesh is left alone on all of 60 seeds. The modelled mission scores 98.3 against 98.1 on seeds 301 to 308,
which is within the noise, and the most that shaping adds to a median round trip went from 7 to 8 ms.

## What did not

| Tried | Result, against 97.5 to 97.8 |
| --- | --- |
| Five or six shaping rounds, without waiting for routes to settle | 97.3, 97.2 |
| Three rounds with longer looks | 97.4 |
| Stronger imagined floods, up to 1.9 times capacity | 97.2 |
| Planning every 28 s and not 15 | 97.7 |
| Heavier tails in the guessed flood | 97.8 |
| Headroom of 0 or 12%, and not 5% | 97.6, 97.5 |
| Twice or 0.6 times as many sampled networks | 97.6, 97.6 |
| A hotter search under attack | the same score, with 60 changes and not 45 |

Under the earlier, gentler TCP curve, attributing load from only the newest sample scored the same as from a minute's samples, and
so did fitting with fewer passes. We expected both to matter. Only about half of the networks that a large plan moves go where the worlds foresaw.

## Real graphs

Our generated internet gives a transit about six peers. In CAIDA's graph of 78,000 networks many have hundreds, and the mission
took five minutes of processor time, some 20 s a plan, for 66% on time against 49% without steering. We had counted effort in routes changed,
and not in offers weighed. Offers, fitting and annealing now all have limits. That took 66 s and scored 59%, so the
limits cost seven points there. The oracle, under the same limit, scores 63%. The cause is in [steering-regional.md](steering-regional.md).
