# Who is refused under excess demand

## The problem

For every 100 newcomers that were reset at the SYN, 15 got in and then had 503. The first release had under 1, and scored about 4 points less in `over-cap`.
Figures are from `tests/admission`'s closed-loop model of that scenario, with caps of 120 and 4 to 12 seeds a row. The gap is to the best possible score.

## Why they got in

We first blamed the door's aim, but lowering it by 6% left the share at 19%. The door was not deciding at all. An origin stopped rationing whenever chance took its demand under 90% for
a moment, and was then sent everybody who was knocking. Each gateway also worked out its spare room from its own demand, which at 60 a second is mostly chance, and only the errors upward let anybody in.

| Design | 503s for 100 resets | Gap, points | Worst 5 s of the cap, mean of seeds |
| --- | --- | --- | --- |
| As it was | 16.6 | 6.0 | 97.1% |
| Rationing ends only with the mesh's excess | 14.4 | 5.9 | 97.3% |
| Spare room from the whole mesh's open connections | 16.8 | 6.5 | 96.6% |
| Both, with a shorter backlog at each gateway (chosen) | 5.4 | 6.2 | 97.0% |
| Both, aiming at almost no backlog | 0.7 | 6.9 | 93.4% |
| Both, and newcomers are served first | 1.1 | 7.1 | 96.7% |
| As it was, and a newcomer is served just before its deadline | 4.3 | 10.3 | 98.4% |

What is left is the backlog that fills lulls. It must be somebody's, and those at its bottom time out. Without it the cap goes unused, which breaks a promise. Serving them
spends permits on retries that are late already, and costs the point by which `over-cap` meets its target. So the first release's bound is not restored. With caps of 1,200 the share is 3.7.

A draining gateway's clients come back as newcomers, so its demand must not count as staying: with it counted, the worst span of a drain was 91.5%, and without, 96.9%.

At caps of 72 the worst span then fell to 94.7%, and letting excess wait 0.8 s in place of 0.6 brought it to 96.4%. These spans lie near 95% at small caps, and single seeds fall on either side.

## Bursts and detours

A burst of 360 requests at one origin was all sent to the others, since their reports of room were 0.1 s old. They refused 55 of each burst, which the home could have served a second later.
Detours now draw on a bucket that fills at their present rate plus 0.7 of the hosts' room. That left 8; with all of the room it left 30, and with half, 27. Light demand counts as excess only once it would have built a queue of 0.15 s.

An origin whose gateways all drain lives on guests. The closed-loop model showed 97.6% of its cap in use, but the independent check's clients, which do not reconnect, gave about 65%. Modelled
without newcomers it was 43 to 51%. A trace showed waves: senders emptied their queues whenever it reported room, and then sent nothing for the second that its average took to fall.

| Change | Worst 5 s of its cap of 120, for 10, 40 and 10,000 sources |
| --- | --- |
| None | 56, 61, 52 |
| Report a fifth more room | 60, 63, 56 |
| Drain the senders' bucket even while there is no room, and count heavy guests in it | 99, 87, 70 |
| No feedback: each sender has a fixed part of what the host's own clients leave (chosen) | 114, 114, 116 |

Headroom against all heavy excess cost the other origins 3% there, so beyond churners it applies only while flooders are asking.

A draining gateway that had lent its share to its sibling was still offered guests and newcomers for a while, and refused 201 requests without need. It now gets neither.

One tick of delay used to halve the handshakes of sources that keep connecting, and a busy machine reset 228 without need. It now takes two ticks in a row; with three, a gateway that was really short of CPU refused light requests.

## What was deleted

Each special case was switched off alone, over nine situations: excess at two shapes, a lost origin, merchants, a slow application, bots, a burst, a rush, all clients at one origin, and drains.

| No result changed, so it went | Results changed, so it stayed |
| --- | --- |
| The door's own average of later requests, its bound, and the limit on how fast it opens | Counting new connections as unseen demand: 2.6 points with an origin lost |
| The allowance for growth in a rush | A draining lender's fast average, and its sibling's early request: 13 and 8 points of the cap |
| Slow recall of loans; a lender's tenth; waiters in its need | Headroom against churners, and no detours for them: 0.3 and 0.7 points for merchants |
| Closing a connection after `over_cap` | The higher threshold for beginning to ration: refusals at 88% load |
| A second level of weights, sent to the shards | Refusing hopeless weights at once: sleepers took newcomers under 98% |

Switching off one at a time misleads. Three that we deleted on that evidence came back, since together with others, or under real clients, they mattered.

## A lost origin

`origin-lost` scores 97.2 to 97.6%. Of the 14,000 requests scored in one run, 1.5 points were sent to the dead gateways before the verdict, and 0.7 were new connections that went far and then
queued behind the retries. That run probed idle clients at the verdict, 2 s sooner, which cut resets to 208, from 250 on another seed. It was not kept, since a pause of a few seconds then ends
connections that would have gone on. Each second off the 3 s verdict would be worth about 0.4 points, at the same price.
