# Floods from one region, real graphs and silent sites

The [first planner](steering-search.md) scored 95.2 / 91.7 against a flood from one region, where 96 / 94 was wanted. It scored 59% on
CAIDA's graph, and its plans took slightly too long.

Scores here are the mean on time over the first 16 to 48 seeds. Seeds differ by about a point in `regional`, so a mean is good to
0.15 or 0.25, and the worst seed is mostly luck. We therefore also replayed recorded runs and scored single stages against the truth, which is
ten times quicker and far steadier.

## Where the misses were

The share of requests that were late, by seconds into the run. The flood ramps from 20 s to 25 s and ends at 160 s.

| `regional` | 20-26 | 26-35 | 35-45 | 45-60 | 60-90 | 90-120 | 120-160 | On time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The first planner | 3.5 | 7.9 | 7.7 | 6.0 | 4.9 | 4.3 | 3.8 | 95.6 |
| Its search, told the truth | 3.2 | 7.7 | 7.2 | 4.2 | 2.5 | 2.2 | 1.9 | 97.2 |
| The planner now, but for the last change to its effort | 2.5 | 6.0 | 5.3 | 4.3 | 3.8 | 3.5 | 3.4 | 96.5 |

The first 25 s cost 1.1 of the 4.4 points, and only the posture and a quicker first plan can change that. The rest is the settled
state. Handing the new planner, half tuned, parts of the truth showed what it lacks there:

| What is known | On time |
| --- | --- |
| Nothing extra | 96.0 to 96.2 |
| Where every network is | 96.1 |
| Everything, but only while shaping | 96.2 |
| A map without errors | 96.4 |
| Under attack, every route, tie-breaks included | 96.8 |
| Under attack, the senders too | 97.1 |
| Everything, always | 97.3 |
| Everything, with three times the search | 97.55 |

So the goal of 98 is beyond this search even with the truth, and no one kind of evidence closes the gap. In the `mission` the
truth is worth 99.1, against the goal of 99.5.

## What worked

**Moving catchments, not networks.** Two thirds of a plan's time went on re-routing single networks. But a network chooses by path
length and never by our link, so a node can carry the sum of all that route through it. We expected five to ten times as many trials,
and got about twice: the moves that change lengths still visit thousands of nodes. The larger gain was that four floods for each world became almost free.

**Imagining regional floods.** This gave most of the gain.

| Weight of each of three regional floods, beside the even one | 0 | 0.1 | 0.33 | 1 |
| --- | --- | --- | --- | --- |
| Late from 26 to 35 s, on 20 seeds | 7.5 | 7.5 | 6.2 | |
| The same on 24 seeds, with another fit | | | 7.2 | 6.1 |

We chose 0.8. At 2 the mission's first seconds grew worse (3.6 against 3.1), and `regional` no better.

**The survivors' bias.** Long after a plan, the planner believed in 3.3% misses where there were 4.4%. We suspected the noisy sFlow
counters, but true loads changed nothing and true clients removed the whole error. Clients on a choked link rarely arrive, so their
weight faded, and giving them up looked ever cheaper. Counting arrivals at a tenth during overload gave 4.2. A quarter of a point of that came
from the model, which had not counted a successful retransmission as an arrival, as a real site does.
Silence is now evidence too: a busy network that stops arriving is probably on a choked link. That moved forecasts, and not the mean score.

**A cost that nearly levels off,** and no headroom: 95.96 to 96.23. The first planner needed the opposite. With 96 guesses at
the load, a margin for error counts the risk twice.

**Harm that piles up.** In one of the worst seeds 800 Gbps and 7% of clients came through one carrier's router in Asia, and no later plan could do
more than choose which site that ruined. Pricing each site's harm with a square term gave 96.29 and 96.48 in two settings, against 96.15. Three seeds
of 48 had been under 94, and one was now. The same term under attack alone did nothing. Nearly tripling the drafts' effort gave 96.31, so effort went from refining to drafting.

**Margins in the fit.** A sighting was explained by letting one offer only just win, so every world believed that one more prepend would undo
it. We watched a planner prepend a transit that drew 260 Gbps to a 39 Gbps site, expect 35, and get 186.

| Change, each on top of the last | Brier score of the site that clients reach after a plan, times 100 |
| --- | --- |
| Before | 17.5 |
| Each world doubts some of the map's links | 16.8 (15.8 over longer runs) |
| A random margin, as wide as the facts allow | 14.6 |
| Half the time, blaming the winner instead of favouring the loser | 14.1 |

**Planning during the ramp,** for a flood up to half as large again, gained 0.2 in `cold-start` and 0.1 in `regional`. In the mission it only added
changes, so it is done only when 3% of requests are already late.

**Scaling each zone's senders together** before single ones cut the error in sites' loads after a first plan from 18.6% to 16.2% of the flood.

## What did not

| Tried | Result |
| --- | --- |
| Distance as a dot product of places on a sphere | Quick, but too gentle on the longest paths: one seed's p95 grew by 64 ms. Clients are now summed by zone |
| Rarely retrying costly moves that had failed | The search's cost rose from 16.4 to 18.2. The costly moves are the ones that matter |
| Keeping a bad move and trying to repair it | 17.3 against 16.6 |
| A price on moving the flood, for the risk | 95.7 against 96.2 |
| Giving all of a link's surplus to one sender | 95.9 against 96.2 |
| Guessing links that the map lacks, at the backbones | 96.05 against 96.16 |
| Six sets of worlds, every network, and twice the search | 96.19 against 96.16 |
| Three times the search under attack | 96.34 against 96.25, but plans take too long |
| Planning every 9 s and not 15 | 96.21 against 96.16 |
| No damping limit and cheaper changes, as a test | 96.23 against 96.16 |
| Earlier plans as drafts, for going back | 96.16 against 96.15 |
| The mission with other priors for the flood, other imagined floods or every network | 98.2 to 98.4, against 98.37 |

On the 24 seeds kept for reporting, `regional` came to 96.15 / 93.2. So the worst seed still misses 94. With seeds a point apart, that takes a
mean near 96.7, and we did not go back to tune on those seeds.

## A second look at the worst seeds

Of seeds 1 to 48, two were under 94. We printed every plan's forecast beside what followed.

- **Seed 24 slept through the ramp.** Neighbours' counters come 2 s late, and the ramp was taken to be over. The planner saw 0.2% of misses at 24 s, changed
  nothing and rested for 10 s, while 14% were late. A rest now ends once the load is 1.3 times what the plan was made for. That seed went from 92.6 to 94.2.
- **Seed 19 was not helped by its later plans.** From 56 s on, each promised 0.7 to 2.8 points, and misses went from 7% to 10%. So we tried making the planner
  wary of harm that it would cause, against harm that is already there. That was worse, so we also tried the opposite.

| Seeds 1 to 48 | Mean | Worst | Changes |
| --- | --- | --- | --- |
| Before | 96.17 | 92.2 | 72 |
| Ending an outgrown rest, which we kept | 96.20 | 92.2 | 72 |
| That, and new harm at a site priced 1.6 times | 95.98 | 92.6 | 46.5 |
| That, and new harm priced 0.75 times | 96.27 | 93.3 | 94 |
| That, and load attributed from 24 samples over 2 minutes, in 30 rounds | 96.21 | 92.8 | 69.5 |

The bolder price gains no more than the noise, for 30% more changes. On seeds 101 to 124 the change that we kept moves no published figure of `regional`, `mission`
(with and without sFlow), `cold-start` or `pulses`. **The worst seed is still 93.2.** Forecasts that stay rosy plan after plan point at the worlds' routes, and not at prices.

## CAIDA's graph

We suspected the lab's placement, and then the limits on effort. It was a trap in the search. A real transit peers with thousands of networks, and
they prefer its route to their providers', however it is prepended. On seed 1, one link drew 24% of the internet to one site. Withdrawing it
passed the load to the next such transit, and that to the next. The cost stayed between 196 and 390 for fifteen withdrawals, and fell to 77 with the next two.
No annealer crosses that: seven times the effort took the oracle from 62% to 65%.

The search now begins by withdrawing the fullest link over and over, and goes on from the best point on that way. The oracle's first posture
went from 50% misses to 14%. The lab was left as it was, since an operator who buys from such a transit meets the same thing.

## Silent sites

A site that sent no report for 3.5 s was taken to have withdrawn. For a site that is only cut off from the controllers we expected wrong plans, but the mesh
relays its reports through a gateway. Two other cases were real:

- **Lost reports.** Each is one datagram, so three or four lost in a row were enough. Every such "withdrawal" cost each link half of its damping budget, and
  began a false epoch. The model had never lost a report. Now it does. With 35% loss on the backhaul the mission scored 25.4 before
  and 31.8 after. With 15% it was 86.7 and 86.2, which 12 seeds cannot tell apart.
- **Controllers cut off from the gateways as well.** Every site keeps announcing, but all counted as withdrawn, and the flood as over.
  After three such cuts of 10 s no link had any damping budget left, and the planner scored the same as no steering.

Now any packet from a site is a sign of life, and silence proves nothing while the leader reaches under half of the gateways.

## Left undone

Flood packets with honest sources would show where some of the largest senders are, and nothing uses them. Knowing all senders is worth 0.3 points,
and under a third are honest.
