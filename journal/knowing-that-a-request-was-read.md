# Knowing that a request was read

This design let the cap be exceeded, and [was replaced](proof-that-a-request-was-read.md).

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

## One probe is not enough

At first a probe's word was final, and that passed the cap, which holding the permit until the answer never had. With one of nginx's four `reuseport`
workers stopped for 5 s a cap of 120 saw 135 in a second, and with one of three node processes 122. The lab saw 121 in 999.5 ms, once. We first
blamed that on several processes too, but at that scale its application is one. Its packets cross the wire's threads, so a probe
overtaking a request is the likelier cause. That run kept no packets to show it.

A permit cools for a second anyway, so doubt during that second is free.

| Cause | Remedy | Not chosen |
| --- | --- | --- |
| Another process answered the probe | Probe every 10 ms while an unanswered request's permit cools, and take permits back when a probe stalls. It reaches back four times as long as it has stalled, so a hiccup of 50 ms costs about 3% of one second | Taking back the whole second at any stall, which would cost half a second of the cap when answers are slow. Counting the permit as unread and backdating it, which would stop loans, since they never raise the number unread |
| A stuck probe was replaced after 3 s, by one that reached a live process | It stays, and TCP keepalives find a host that has gone | Barring the application meanwhile: one that still answers requests goes on getting them |
| Processes share an accept queue, so a stopped one gets no probe but keeps its connections | A request that outlasts the probes keeps its permit, if late answers are unusual, up to a twelfth of the rate | No limit, under which 220 long-polls took a cap of 200. No test for unusual, which would cost every slow application that twelfth |
| The request was lost and sent again | The worker looks at the socket's send queue after 100 ms, and reports the request anew until it is empty | Waiting for the acknowledgement first: a delayed one takes 40 ms, or 4% of the cap |
| The request was merely late | The head start grows by the worst recent delay of a probe, up to 15 ms | More, since each 10 ms is 1% of the cap |

A first draft also kept the permits of requests whose connections had broken. For a minute after nginx was restarted, the origin used 109 of 120.

Afterwards the same freezes of nginx, node and a thread pool saw at most 120, and nginx used 118 a second between them. With one worker stopped it went on at 110 to 114.
Under `slow-app` with excess demand, on four cores of which the hypervisor took 1.6, the origins used 91.2% of their caps, against 91.8% before. Both
runs were short of CPU, so the cost on an idle machine is not measured.

This is evidence and not proof, and the manual's limits say what can still get through. The only proof is the answer, at the price with which this entry began.

A probe costs a connection and, from some TLS servers, a line in the log. So probes begin only for a request that has no answer yet, after 10 ms
while over half of the permits are held and otherwise after 250 ms. An application that answers in 2 ms sees almost none.

## Shards

No thread may see every request, so each shard has a pool of permits of its own, and a supervisor moves them ten times a second.
A shard counts with the larger of its quota and what it holds, until it has confirmed a smaller quota. The first draft cut every
shard in proportion when a loan lapsed. On paper that failed: a shard whose requests lie unread cannot give its permits up, so the sum stayed over the total
while the cuts converged. What a shard cannot give up is now set aside first. Twenty seeds of random pauses of ten shards and freezes
of the application never pass the cap, and 80 shards at a cap of 120,000 with answers of 500 ms use over 95% of it.
