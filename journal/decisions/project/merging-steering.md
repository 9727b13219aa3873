# Merging steering

One line of work gave orders terms, foundings and stamps, so that a replaced store cannot undo an operator's command. The other gave a
site several machines, Flowspec and a retuned planner. These mechanisms had to change for both to hold.

| Problem | Choice |
| --- | --- |
| Both lines used fields 4 and 5 of `Orders`, which sites store, and field 7 of `Report.Link` | The released numbers stay. The others became 16 and 17, and 8 and 9 |
| Machines passed on the orders with the highest generation, which a replaced store can have | They rank by founding, term and generation, and pass the same checks as a leader's orders. Filters are taken only with orders that pass |
| A site that heard a later leader wrote its term into the old orders. Siblings would have taken those for the later leader's | The latest leader heard has fields of its own, which are not passed on. We considered a flag on such orders instead, but two flagged sets could not be ranked |
| Gateways' votes compared only generations and actions, so one gateway could have slipped in a founding that locks out every leader | Votes compare whole orders |
| A machine's drain had no stamp, so a lost store would have lifted it | Each machine has a stamp. With one for the whole site, a new drain would have lifted a lost one |
| A site's machines may hold different configs | The site knows a gateway only if all its undrained machines do. It is held back if all that lack one are silent, and only those obey. A drained machine that alone lacks one is undrained only by force |
| An understudy took itself for the whole site | It asks the gateways how many machines serve, and its load replaces that of its own machine alone |
| Loads counted 24 bytes a frame for the wire, and junk did not | All count them. A flood of the smallest UDP frames would have seemed 71% junk |
| The store may refuse writes for a while | An attack's report stays in memory meanwhile. The webhook waits, since another leader could reuse a number that was never stored |

One fault merged without a conflict. The log of loads had grown from 60 s to 120 s for the planner's sake, and the level before a flood is
the lower quartile of that log. Load that had risen a minute earlier then passed for a flood that never ended, and the baseline was not
restored. That level now has its own window of 60 s.

One gap remains. While one machine is held back, the planner takes its whole site for withdrawn, although the others still announce.

## Measurements

These are from `bench-steering --only mission --seeds 6`. The models differ too, as the static scores show, so the rows only suggest
that nothing was lost.

| | On time, median | Worst | Changes, median | Static, median |
| --- | --- | --- | --- | --- |
| The released planner | 98.01 | 97.51 | 57 | 77.56 |
| Merged | 98.36 | 97.49 | 37.5 | 79.93 |
