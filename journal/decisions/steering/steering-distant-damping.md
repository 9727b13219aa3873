# Distant damping, and an attacker who aims

## The problem

The flap budget was kept link by link, as our own neighbours keep it. A transit further away sees only AS paths, and adds
up the changes from all sites. The lab now plays that, with two updates for each change, so the third change in a quarter
of an hour is suppressed. With a tenth of transits damping, some network lost its last route on 13 of 32 seeds in the
mission, and on 26 of 32 against an attacker who aims. On four it happened with no change under attack at all: shaping was enough.

Figures are means in the model over the first 32 to 60 seeds. A mean on time is good to about 0.15 in the mission and 0.3 in `aimed`.

## Keeping every transit a path

| Design | Mission | `aimed` | Seeds of 32 with a network cut off, mission and `aimed` |
| --- | --- | --- | --- |
| No care | 98.20 | 91.80 | 13 and 26 |
| At most two changes of the path through each neighbour | 97.94 | 91.14 | 5 and 14 |
| A price on the paths that a transit in the map depends on | 98.17 | 91.97 | 0 and 1 |
| Five times that price | 97.83 | 91.16 | 0 and 0 |
| 25 times | 96.05 | 89.92 | 0 and 0 |

We expected the budget by neighbour to be enough, and it is the simplest. But it holds back small neighbours that nobody depends on, and
misses the backbones that we do not buy from. Those choose among dozens of our transits, and change path whenever any nearer one does.
So each world replays the last hour, and prices a change by the chance that it takes some transit's last usable offer.

Cut-offs are too rare to tune on. We counted instead the transits that would have been cut off had every one damped. A tenth of that count
is the chance that a run loses a network.

| | Mission | Count | `aimed` | Count |
| --- | --- | --- | --- | --- |
| No price, four rounds of shaping | 98.37 | 15.3 | | |
| A moderate price | 98.19 | 0.85 | 92.4 | 3.6 |
| Ten times that, on the square of the chance | 97.71 | 0.29 | 91.7 | 0.74 |
| **A lower price unless the flood moves, and shaping keeps a change in hand** | 98.39 | 0.30 | 92.4 | 0.42 |

Keeping a change in hand was what made the care cheap. Four rounds of shaping had spent both changes just before the flood, so the first plan
against it, which is worth the most, paid the full price. Now taking the price away under attack gains 0.03 ± 0.07.

The price was at first a sum over transits. CAIDA's graph puts eleven times as many in a world, and there the planner froze: 8 changes, and 13% late
throughout. It is now a mean. On one seed of that graph the count is 95 with the price and 2,398 without.

**This is a price and not a constraint**, unlike the [other limits](limits-that-are-not-prices.md). The worlds do not agree on which paths have changed,
so forbidding a change in any of them forbids nearly all. The third row of the first table shows where that leads.

## The attacker who aims

It fires the bots whose sites are easiest to fill, and looks again every 30 s. A plan that evens out the present load hands it new targets.

| Plans are made against | On time | Changes |
| --- | --- | --- |
| Nothing: absorb | 89.3 | 0 |
| The present flood | 91.8 | 145 |
| Each sender's recent peak | 92.3 | 171 |
| The peak in three guesses of four, and the present in one | 92.7 | 158 |
| The peak, and no less than a typical sender | 93.1 | 156 |
| All its true bots, with the true routes | 95.4 | 59 |

So absorbing is not the answer: even chasing is worth 2.5 points. The answer is to plan against what the attacker has, and not what it shows. Keeping two guesses
of four on the present was 5% better than one. The same guesses under a steady flood gain nothing and add a fifth more changes, so they wait for a sign.

The flood's moves also raise the price of a change. Near 80 changes, every 20 fewer cost about a quarter of a point, so "92.5% with at most 75 changes" is past what
this planner can do. We kept the calm.

The sign is load that vanishes from links within two seconds and turns up elsewhere. Aiming moves 21 to 37% of it so, and our own plans at most 11%.
The first detector never fired, because it wanted the total to hold at once, and a full link's discards are counted two seconds late.
