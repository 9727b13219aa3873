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

The remedies of this section have been replaced by [an allowance](#an-allowance-in-place-of-special-cases).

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

## An allowance in place of special cases

Those remedies had nine constants, and still took a probe's word for an application that answered in 2 ms and had no need of it. So we turned the default round:
a request is read at its answer, and probes buy only what the 95% needs. The supervisor learns that from the shards' histograms of answer times, and
publishes it with the last 16 probes. Each tick a shard works out afresh when each of its unsettled requests was read, so taking a permit back is no special case.

| Step | What it showed |
| --- | --- |
| A threshold: a request answered in the usual time is read when the probe says, and any other at its answer | Strict for a fast application in the model, over 240 freezes of 10 ms to 6 s among 2 to 64 processes. But on a busy machine nginx's answers averaged over 10 ms, and a cap of 120 saw 121 at all three origins, with nothing frozen. A worker that waits for a core is a small freeze |
| The same, affording 20 ms, and twice the head start | 122, once. A trace showed usual times of 37 to 142 ms, since they were the fourth longest of 50 noisy ticks |
| An allowance before the answer, from the sum of those ticks less the three slowest (kept) | It charges each request its own delay, which is what an overtaken one has. On a machine whose clients stalled for a second it still saw 123 and 124 |
| The delay of recent probes is added to each; and silence means that no answer at all has come (kept) | The second was a bug: news of other answers is two ticks old, so any request on a new connection that took 0.1 s raised the allowance, once to over 0.5 s. Three runs of the nginx schedule then saw at most 120. Two used 98.7% and 99.1% of the caps, and one 92.6% at worst. With answers of 1.9 s the worst span was 95.1%. Those machines may have been calmer, so what each change gained is not known |
| The three ticks that are left out are those with the slowest answers, not the largest totals (kept) | In the model a few late answers among a tick's ordinary ones had raised the allowance to 2 s, and were then forgiven: 124 |

Two things had to be told from a frozen process.

- **An application that has just slowed down** gives no answer from which to learn. Holding every permit until the first answer of 1.5 s would lose half a second of the cap.
  A frozen process cannot accept, so silence on a *new* connection sets the allowance for 0.6 s. Counting silence on old connections too, once the application was known to be slow, gave 129 in the model.
- **Long-polls** are late GETs for ever. GETs have their own allowance, and late ones a bounded part of the permits.

In the model the worst 5 s lost two to three times the mean cost, since permits that are taken in a bunch come free in one. Pacing light requests too under excess
demand lifted it from 93.4% to over 95% with answers of 1.9 s. A fixed bunch of 20 ms did that at a cap of 1,200 and cost small caps up to 3 points, so the bunch goes with the root of the share.
Starting probes only when a request had waited lost 0.25 s at each slowdown, so they run whenever half of the permits are held.

## Shards

Each shard first had a quota of permits, which the supervisor moved ten times a second. That cannot share 60 permits, or 8 places in flight, among 63 shards.

| Option | |
| --- | --- |
| A shard asks the supervisor when it has none | Not built. A permit would lie idle until its holder's next summary, some 5% of the cap |
| A mutex in shared memory | Not built. A shard that is stopped while it holds it stops all |
| Atomic counters, and a ring of milliseconds for the permits that are cooling (chosen) | A shard that stops between any two steps only holds a permit for too long. An idle one needs no timer, and the quotas' 93 lines went |

Shards cannot wake each other, so one with waiters sleeps until the ring's next permit, and up to 1.5 ms more the further it is from its turn. With the oldest waking first under excess,
58% of answers were late at 63 shards; with the newest, under 10%. Twenty seeds of random pauses of ten shards and freezes
of the application never pass the cap, and 80 shards at a cap of 120,000 with answers of 500 ms use over 95% of it.

## Two averages that overflowed

The sanitizer found both. The prober forgets its fastest probe by raising it a thirtieth each tick, with no bound. After 77 s without a probe it wrapped, the jitter became enormous, and later probes counted for nothing.
The rate of detours decays towards zero, and one detour at a tiny rate left its bucket in debt for ever. Both are bounded now.

We first rounded that rate up, and then gave it a floor of 1. Each moved a fixed-seed test across its bound: the worst use of a cap of 200 fell to 94.1%, and newcomers among sleeping bots to 97.9%. Neither change should matter, so those two
tests pass with no margin, and real runs miss the same two figures. We kept the narrowest repair, a bound on the debt.
