# Knowing that a request was read

## The problem

A permit was held until a second after its request's *answer*, so an application that took T seconds could use `1 / (1 + T)`
of its cap. With answers of 150 ms (600 ms at the 99th percentile) the mission fell from 97% on time to 74%. Only 66% of the cap
was usable at 500 ms, and 220 idle long-polls took all of a cap of 200.

The cap is about receipts. A frozen application receives everything in its sockets at the moment that it wakes, so what has to
be bounded is the requests *not known to have been read*, plus those read in the last second. The answer is merely the
latest proof that there is. With a mean proof time P the usable share is `1 / (1 + P)`, so 95% in every span of 5 s needs P near 20 ms.

## Options

Only the last was built.

| Proof | Why not |
| --- | --- |
| None: limit the rate of sending, and bound what is in flight separately | After a freeze the application finds the whole bound, which at 2 s answers is twice the cap |
| The application's TCP has acknowledged it | That is its kernel, which goes on while the process is frozen |
| Its receive window | Linux does not shrink it for a few kilobytes |
| The answer to any later request | Free, but it comes no sooner than the fastest answers do. If all take 2 s, P is 2 s |
| `Expect: 100-continue` | It proves the head, costs a round trip, and many servers do not answer it |
| A cheap request, such as the health check | It is a receipt itself, and adds to the pile of a frozen application |
| The queue lengths of the application's sockets | Exact, but only on the same host |
| A probe: connect, and close without a byte | Chosen. We had it already for requests that timed out. One probe speaks for every request before it |

## What a probe really shows

It shows that the server's loop ran after the probe arrived. That the older requests were read is an inference from servers
taking up ready connections in order, which epoll, accept queues and the work queues of thread pools all do. Three margins cover
the cases in which the order is not exact.

| Case | Margin |
| --- | --- |
| A request takes several reads, and the probe one | A probe counts only for requests written 3 ms before it. Bodies over 256 KiB wait for their own answer |
| The server wakes with a pile, and gets to the probe early | A probe that took over 50 ms counts only once a second one has been answered, after a rest of up to 0.5 s |
| The gateway was paused, not the application | The 3 s of patience are three timers, so a pause uses up one |

The rest after a prompt probe was at first as long as the probe had taken. On four saturated cores the origins then used 95% of
their caps, so it became a quarter. Under `over-cap`'s excess demand on the same cores they now use 97 to 98%.

What stays unproven is a server with one frozen process among several, and a request whose segment was lost. Both are in the manual's limits.
The first is real: with one of nginx's four workers stopped for 5 s a cap of 120 saw 135 in a second, and with one of three node processes 122. Whole freezes of
both, and a stalled thread pool, stayed within it. Holding the permit until the answer had no such hole. A remedy, not yet built, is to take a permit
again for each unanswered request once a probe hangs or its answer is overdue.
The hold itself leaves some slack: a permit's round is about 1.015 s, so a full origin runs 1.5% under its cap.

A probe costs a connection and, from some TLS servers, a line in the log. So it is sent only for a request that has no answer yet, after 10 ms
while over half of the permits are held and otherwise after 250 ms. An application that answers in 2 ms sees almost none.

## Shards

No thread may see every request, so each shard has a pool of permits of its own, and a supervisor moves them ten times a second.
A shard counts with the larger of its quota and what it holds, until it has confirmed a smaller quota. The first draft cut every
shard in proportion when a loan lapsed. On paper that failed: a shard whose requests lie unread cannot give its permits up, so the sum stayed over the total
while the cuts converged. What a shard cannot give up is now set aside first. Twenty seeds of random pauses of ten shards and freezes
of the application never pass the cap, and 80 shards at a cap of 120,000 with answers of 500 ms use over 95% of it.
