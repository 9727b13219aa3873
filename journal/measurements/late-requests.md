# Why requests are late behind full links

Under the flood, most late requests had lost a packet. How many of those must be late, how many could steering have spared, and how many a quicker recovery?

These are runs of `seawall-lab model scenarios/full-size.toml --clean-weight 100`, with a throwaway patch that counts causes and changes the clients' TCP. No real packets were sent.

| % of requests that are late, seconds 20 to 300 | Seed 1 | Seed 2 | Seed 3 | Mean |
| --- | --- | --- | --- | --- |
| No steering | 39.5 | 26.5 | 33.9 | 33.3 |
| **The planner** | 5.3 | 6.8 | 3.3 | 5.1 |
| The planner, told the true routes and senders | 2.9 | 6.9 | 3.0 | 4.3 |
| The planner, and a late request holds up no later one | 2.2 | 4.6 | 2.1 | 3.0 |
| That, with twice the tries in a second, and new connections as good as open ones | 2.8 | 4.3 | 1.1 | 2.7 |

Each change also alters what the planner hears, and so its moves, which is why seed 1 is worse in the last row. A single difference is good to a point or two.

So of the planner's 5.1 points, about **0.8 are its ignorance, 2.1 are slow recovery, and the other 2.2 are what the links lose** under as good a plan as this search finds.

| With the planner: points of all 300 s, the mean of the seeds | No way through | Loss over 70% | 30 to 70% | Under 30% | All |
| --- | --- | --- | --- | --- | --- |
| The request lost its own packets, on an open connection | 0.25 | 0.47 | 0.49 | 0.18 | 1.39 |
| On a new one | 0.03 | 0.11 | 0.12 | 0.15 | 0.40 |
| It waited behind an earlier request that was backing off | 0.31 | 1.33 | 0.82 | 0.52 | 2.97 |

The columns are the loss when the request was due. Three fifths of the late requests had only waited their turn on a busy connection.

## No gain was near

The model's clients back off as plain TCP does. Real gateways already [nudge](../decisions/flows/nudging-unasked.md) those behind a full link three times a second, which is aimed at just that last row.
So 2.1 points is the most that recovery can give, and the product should already have part of it. More tries are bounded by the client's own shortest timer, and would add only 0.3.

Nudges take CPU, and their rate falls when nodes are short of it. So at full size the way to those points is probably idle cores. What share they save today needs a run with real packets, with and without them. That was not made.
