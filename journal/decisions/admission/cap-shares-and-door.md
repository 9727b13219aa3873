# The cap: loans that lapse, and a door that rations

The waiting room described here has been replaced: see [one order of sources](one-order-of-sources.md).

## Shares

The gateways of an origin must never send more than its cap between them, though any may freeze between taking a permit
and writing the request, or restart with no memory.

| Option | Why not, or what it did |
| --- | --- |
| Fixed even shares | Not built. A gateway with more than its part of the demand refuses while the origin has room |
| Permits handed over, and handed back | Not built. A lender that restarts does not know what it lent, and if the borrower is dead it never finds out |
| Plain leases | Unsafe. A borrower that freezes with requests about to be written sends them after its lease has gone back |
| Leases, with requests in flight limited to the gateway's own part | Chosen. Whatever a frozen borrower still sends fits in what nobody else can use |

A dead gateway's share stays unused. Taking it over needs a third party to say which of two gateways is the dead one, and
proof that it is not merely frozen.

## Waiting

The first version served waiting requests as soon as a permit came free, by priority. In a test with established clients
at 70% of the cap and newcomers at 100%, a tenth of the established requests were refused at a cap of 120, and a tenth at
12,000. Permits taken in a bunch come free in a bunch a second later, for as long as there is a queue. The newcomers took
each bunch, and the established clients timed out in the gaps. Serving the queue at an even pace, 15% above the share,
brought that under 0.2%.

Taking turns by source address was the first plan for fairness. We dropped it on paper: with a queue of 0.3 s, a merchant
or a shared address would get three requests a second.

## The door

At 1:1000 a cap is 120 requests a second, and demand at 90% passes 100% by chance in about one second of eight. A fixed
threshold would either refuse below 90% or close late. The door compares three averages, each with a threshold that lies
further above 90% than its own noise explains.

The first door was either open or shut. In `over-cap.toml` on six sites it showed two faults.

- Refused clients kept knocking, 200 a second. Each time the door opened it let in a crowd. With one origin down, 412 of
  the 882 new connections that got in over 35 s had 503 for their first request. With a door that estimates how many are
  knocking, and opens only as far as the spare capacity, and a longer wait for first requests, it was 232 of 774, and all but 15 of those in the first 5 s.
- After the origin came back, the other two stayed at their caps for the rest of the run, refusing established clients,
  while it ran at 60%. Connections last 300 s, so a door alone corrects an imbalance by a third of a percent a second. A
  full origin now closes a few connections after their answers. Busy ones are picked most often, since the choice is made
  for each request.

Moving clients did little at first: they came straight back. To spread a rush of connections that have sent nothing yet,
the door counted each recent connection as extra demand, and so took the origin that had just returned for the fullest.
The allowance now goes by each origin's part of all connections.

## Lulls

At full size two of three seeds still had a span of 5 s at 94% of the cap, where 95% is promised. We tried the candidates on a
closed-loop model of two origins with 190 clients a second knocking, over 60 seeds.

| Change | Cap used | Established requests refused, for each granted | Seeds under 95% just after demand fell |
| --- | --- | --- | --- |
| None | 98.4% | 4.9% | 17% |
| Aim 2% higher | 98.9% | 6.8% | 8% |
| A faster average | 99.0% | 7.2% | 2% |
| Lend more readily | 98.4% | 5.0% | 20% |
| Wait 0.4 s instead of 0.3, and let the average overshoot less | 99.0% | 4.7% | 0 |

We took the last. Letting more clients in fills a lull by refusing others later; a slightly longer queue fills it for nothing but
a tenth of a second.

That was not the end of it. Of four later full-size runs, three had one span under 95%. Two more turns of the same knobs
each failed a test of another promise, and were dropped.

| Change | What broke |
| --- | --- |
| Aim 2.7% higher at a cap of 120 | 1,247 new connections got a 503 instead of a reset at the SYN, where the test allows 242 |
| Wait 0.55 s | Far more than a twentieth of the granted requests were late |

Two of the three spans begin as the dead origin returns. The check leaves its cap out for 10 s, while it is already taking
clients from the others. That proved to be the check's fault, and it was mended. The third span was real.

## A backlog, not a rate

Every retuning failed for one reason. A door that aims at a *rate* near the cap is under it half of the time, by chance, and a
permit that nobody is waiting for is lost for good. What fills a lull is a queue, so the door should aim at a queue.

We first built a better model, since each lab run gave only a dozen spans. `tests/admission/crowd.cpp` runs the lab's own schedule
against the real governors and the sites' real choice, with handshake delays and retries, and judges every 5 s span. It
showed the old door to be worse than the lab had: it also gave 503 to 2 to 8% as many newcomers as it refused at the SYN.

All rows are `over-cap`'s demand on three origins of two gateways with caps of 120, over 40 seeds.

| Design | Worst span | Seeds under 95% | Established refused, for each granted | Granted within 0.5 s |
| --- | --- | --- | --- | --- |
| Aim at a rate | 92.4% | 12 | 7.0% | 37,981 |
| Aim at a backlog; one queue, with a wait long enough to hold it | 98.2% | 0 | 7.6% | 23,372 |
| Late requests stand by; newcomers get one answer and are closed | 97.6% | 0 | 9.3% | 35,681 |
| Late requests stand by; newcomers stay (chosen) | 97.3% | 0 | 8.5% | 36,880 |

One queue kept the promise and made a third of the answers late. Making the reserve out of requests that are late anyway
got most of that back. The price that remains is 3% fewer prompt answers in the model; in the lab, seed 1 scored 81.3% before, and 81.4% and 80.9% after.

We expected much of closing newcomers after one answer, so that they could fill lulls without adding to the load for five
minutes. With all else equal it saved one refusal in ten, cost more prompt answers than that, and would cost a TLS handshake for
each request. We dropped it.

| Mesh | Worst span before | After | Newcomers given 503, for each refused at the SYN: before | After |
| --- | --- | --- | --- | --- |
| Caps of 60 | 91.7% | 97.1% | 4.0% | 0.00% |
| Caps of 24 | 89.2% | 95.3% | 8.5% | 0.01% |
| Caps of 1,200 (4 seeds) | 93.8% | 97.6% | 2.1% | 0.00% |
| Five origins of three gateways, caps of 72 | 92.1% | 95.1% | 8.3% | 0.18% |
| Two origins of one gateway, caps of 180 | 92.8% | 96.4% | 1.3% | 0.00% |
| Demand steps to twice the caps | 93.3% | 96.2% | 2.4% | 0.10% |

The "after" columns count demand as excess from 100% of the caps, as the check now does, and "before" from 105%.

Two existing tests caught mistakes. With a door for each gateway, one let newcomers in while its sibling refused established
clients, so the origin's own spare now bounds it. And standing by starved a few requests at 88% load, so it now needs a door that is
already closing.

## Needless refusals

`faults-overlap` refused six requests at half the mesh's capacity. The history showed why: a site came back, nine seconds of held-up
requests arrived at once, and two origins ran at their caps for longer than the 2 s that a request would wait. Whether to refuse had
been judged from arrivals, which a burst inflates. It is now judged from what the origins together are really doing, and below 90%
a request waits up to 5 s.

## A rush of connections

On separate machines, 20,000 clients connected in two seconds and then asked for 83% of the caps. With one origin distant, the two near ones stayed at their
caps for 15 s and refused 48 requests. A lab with the same delays showed a full origin moving hardly anybody for 7 s. We gave the model the opening
rush, and made it hold each request back until the one before it was answered, as real clients do. Its traces then showed three faults.

- Moves waited for an average over 3 s to climb from an idle start past 92%. The one fast path needed a second's work waiting, which never comes
  when each connection has one request in the queue and sends no more.
- Once clients did move, the mesh worked off the backlog at over 90%. That counted as overload, which cut the wait to 2 s and stopped the moves. The cure caused the refusals.
- Unanswered requests counted towards that 90%, so with answers of 40 ms it began at 86.5%.

| Option | What came of it |
| --- | --- |
| Place connections by capacity during a rush | Not built. Every start is a rush and connections last 300 s, so two clients in three would stay at a farther origin |
| Drop the allowance for old reports, so that doors close sooner | Halved the late answers in the model. But its reports take 1 ms, so we did not believe it |
| Limit what the last gateway with room may want | No fewer refusals over 80 seeds, and more late answers in a rush |
| Judge an origin as a whole, and its gateways more loosely | Kept. Siblings had been closing in turn, each doubling the other's intake |
| Move clients in proportion to the backlog | Kept. From two deviations of backlog it moved four times as many clients in an ordinary run; from three, no more than before |
| Refuse only when no origin has spare permits, and otherwise wait | Kept. This is what makes the refusals impossible, since a full mesh is by definition over 90% |

The wait was 20 s at first. The ledger's simulation failed at once: a waiting request holds its key, and a retry 15 s after the last fault found it
taken. It is 12 s. A longer wait also needed two guards. An origin that takes no clients had always counted as room, so gateways now report that. And
behind a stuck application nobody gets the answer that would move them, so the wait stays 5 s there.

The model has three origins 35, 55 and 125 ms away, and runs for 30 s. Each row is the mean of 8 seeds.

| Case | Refused before | After | Answers late before | After |
| --- | --- | --- | --- | --- |
| A rush of 10,000, then 5,000 requests/s, 83% of the caps | 0 | 0 | 7.2% | 0.6% |
| The same with answers of 40 ms | 73 | 0 | 8.2% | 0.8% |
| 88% of the caps, answers of 20 ms | 678 | 0 | 8.2% | 0.9% |
| A rush of 20,000 at the full rate of the caps, then 1,500 requests/s | 334 | 0 | 11.1% | 6.5% |
| All of 20,000 connections at one origin, 1,500 requests/s | 5,063 | 0 | 38.6% | 47.2% |
| The same at a fifth of the size | 1,082 | 46 | 40.7% | 48.7% |
| No distant origin, the mission's clients at 1:1000, for 100 s | 0 | 0 | 1.1% | 0.5% |

The opening requests are not counted, and the late shares are of answered requests. The 46 fall where catching up fills every origin at once, which no gateway can tell from overload.

On real packets we gave the lab's wire those delays and ran both versions side by side, on a busy machine: 2,400 clients, 1,250 requests/s, which is 87% of the
caps, and answers of 20 ms. On two seeds, on time rose from 85.4% and 87.6% to 97.4% and 98.5%, and 503s fell from 338 and 271 to 4 and 13. The judge called none of them needless, before or
after, since demand passed 90% in those seconds. The runs on separate machines were not repeated. Other scenarios, once each with 6 to 12 sites and few rule changes, lost nothing:

| On time | Before | After |
| --- | --- | --- |
| `quiet` | 99.44% | 99.55% |
| `mission` at 1:2000, for 120 s | 99.28% | 99.42% |
| `over-cap`, with a small flood | 78.8% | 79.0% |
| `bots`, for 120 s, with a small flood | 94.4% | 95.8% |
| `faults-overlap` at 1:2000, with a small flood | 89.5% | 89.7% |

`quiet` at 1:100 on an idle 32-core machine had missed its target of 99.99%, with 28 late requests where 26 are allowed. After this and the ledger's
changes it had 8. That is one run each, on different machines, so the cause is not shown.

## Permits that nobody used

The independent check had seen spans at 94.6% with no known cause, and 90.6% beside a draining gateway.

**Stalls.** In a record of its clients, cut into tenths of a second, both gateways of an origin sent nothing for 0.2 to 0.4 s while requests had waited 2 s.
The gap came back a second later, and after it they sent exactly 7 a tenth: the pace. So the machine stalled, the permits came back in a bunch, and spreading
that bunch delayed every permit behind it. We had expected lulls or loans.

| In the model, a stall of 0.3 s every 5 s | Cap used | Prompt answers, of the cap |
| --- | --- | --- |
| Strict pace | 97.0% | 81% |
| A permit rests 50 ms at most | 97.1% | 81% |
| 20 ms (chosen) | 98.2% | 82% |
| No pace | 99.6% | 71% |

A rest of 20 ms alone let one greedy source starve the others, since the first bunch of a flood is a whole share and its gap then lasted. So bunches over
a quarter of the share are still paced strictly. Stalls still cost something, and under a sliding window they must.

**Drains.** We guessed that the draining gateway kept a tenth of its share, and it did, but lending that gained under half a point. Its loan rose and fell with
each handful of newcomers, and each fall loses those permits for a second. Having the borrower hand permits back would avoid that, but the cap's safety would
then rest on a message. Instead loans shrink slowly while the borrower has a queue, and a draining gateway leaves newcomers to its sibling. In the model the worst span of such an origin
went from 77% to 97.5%. Under the independent check's clients, origins with a draining gateway went from 92.0% of their caps over 26 s
to 97.6%, in one run each. `cap.txt` then passed with 36 spans. But in that drain's run 5 spans of 58 were still under 95%, where 11 of 54 had been. The machine was so
overloaded that clients stalled for over a second in both, and the spans we looked into held repeated stalls.

**Slow answers, still open.** With answers of 35 ms the independent check saw spans of 91.4 to 94.7% on a busy machine. In the model no permit idles: the mean is 96.5% at 35 ms and 95.6% at 45 ms,
which is `1 / (1 + T)`. But a permit's round is no longer a second, so a span of 5 s holds a bunch four times or five. The worst span is 95.6% at 20 ms, 93.0% at 35 ms and 92.3% at 45 ms, with caps of 60.
The strict pace gave 95.3% and 93.9% for the last two, so the rest of 20 ms costs something here. We kept it, since stalls are what real runs showed and neither pace holds at 45 ms.

**Small shares.** With a share of 4 the reserve was 4 requests, which a lull often outlasts. With 8, no seed of 100 had a span under 95%, where 7 had, and with five origins
of three gateways none where 14 had. It costs a fifth of the prompt answers at that size, so shares of 12 and more keep their reserve.

## Files that differ

A gateway that is added before its siblings reload has no session with them, and cannot tell that from their being dead.

| Option | Why not |
| --- | --- |
| Start only when every sibling agrees | A restart beside a dead sibling would get no share |
| Remember the last agreed roster on disk | The same, after an empty disk; and a deleted gateway can never agree |
| Let the controllers hand out shares | The cap would need the controllers |
| Stake at every node in reach | Chosen. A gateway gets clients only through sites that know it, and those know its siblings too |

A test of 500 random orders of reloads and restarts found a hole in the first version. A gateway that nobody could hear went on
believing in its share after the site had forgotten the stake, and used it when it was let back in. What is not attested now lapses
before the nodes forget it.


## When CPU runs out first

The first design refused whatever was late: none at 0.1 s, all at 0.5 s. In a model where a refusal cost a fifth of an answer it held the
delay steady. On 8 cores that could carry 20,000 keyed requests a second, over 325,000 connections, 40,000 offered then gave 8,100 answers
a second and 18,300 refusals. The model was wrong: TLS, the tunnel and the site cost the same for a refusal, so refusing alone ends with
nobody served. What is free is a client outside the door. A strained gateway now refuses a quarter at most, and closes connections.

The door at first went on widening for a second after lateness had returned, and the delay overshot to 1.8 s. It now shuts at once while
it is still opening.

On real packets the benchmark then reported a median wait over 5 s, where the model settles under 1.5 s. Most of that was the benchmark's. Its percentiles counted
clients that were refused at the SYN, which have no wait, so once those were half of all outcomes the median ran off the end of the histogram. And its clients, short of
CPU themselves, began more in each turn than they finished. We asked the kernel, for one answer in 16, how long it had lain in the client's socket.
Each row is one run with 45,000 offered, on 8 cores of a busy machine.

| Benchmark | Median wait | Part of the mean wait spent unread at the client | Answers a second |
| --- | --- | --- | --- |
| As it was, at a busier time | "over 5 s", with a mean of 2.0 s | 35% | 6,100 |
| Percentiles of the waits alone | 1.6 s | 67% | 9,500 |
| Clients also begin at most 48 requests in a turn, and a refused one gives up its backlog | 0.41 s | 7% | 12,200 |

What remains is the gateway's, and by design: it lies in the workers' queues and the tunnel socket, around the 0.4 s at which closing begins. With a core to itself the
gateway gave 0.55 s. We changed nothing in it. Two things could be better. The tunnel socket's lag is the time since it was last empty, which overstates the wait,
so the first closings overshoot: 15,000 connections fell to 1,700 before they rose to about 4,000. And in one run before the clients were mended, in which other work left the
whole benchmark only a small part of its cores, waits did exceed 5 s while the gateways were still closing connections.

## A false siege

With a harder flood, `faults-handshakes` gave 152, 55 and 94 needless refusals on three seeds. We suspected the waiting room, but the bodies
were those of `slow_down`. When the flood ended, clean clients worked off their backlog, the cap was tight for a few seconds, and the siege that
this began went on for a minute at 40% load. A backlog and a flood look alike until one of them ends. So a siege now refuses only while the
whole mesh is busy, or after a ban has proved it, or once an address has been hasty 60 times without a pause. The same three seeds then had none.

We also let suspects that had waited 2 s join the surplus lane while the mesh had room. In `bots` on seed 3 the bots then took 9.5% of the origins'
work, and established clients were 97.5% on time, so suspects now only wait longer. Blaming that lane was mostly wrong: without it the figures were
8.2% and 98.6%, and from before any of this, 7.4% and 99.2%, one run each. On that seed a few of the 200 bots are never banned (196 were, in the first of these runs), and they go
on opening connections. [Their lost packets passed for pauses](telling-bots-from-merchants.md#lost-packets-passed-for-pauses).

## Limits as built

- The cap counts requests as the server at the application's address reads their heads. What that server queues, it may hand on in a bunch.
- A passthrough connection counts when it is opened. A server that was frozen may accept many at once.
- A probe reaches only one of a server's processes. If another is frozen while a request's connection is lost, that request can be read on top of a full cap. That takes
  a partition of a minute, the death of a shard or gateway within 0.5 s of the request, or a restart with another address.
- After a power cut, the next run does not know of the requests of the last 0.25 s. If its disk was also full, hung or replaced, it learns of earlier ones only once it reaches a node
  that has its copy. That copy is lost if all those nodes have restarted meanwhile, or if `ledger.key` was replaced.
- If a hypervisor pauses a gateway and stops its wall clock too, the gateway wakes believing in its lease and loans. It learns better from the first node that answers a renewal, normally within 0.1 s,
  and they lapse within 2 s in any case. Until then it can send beside the siblings that have its permits. Resume virtual machines with their clocks set, as live migration does.
- The two sides of a partition must not be given files that each lack the other's nodes, since they then act as two meshes.
- Only nodes that have heard a gateway since their machines booted can let its share be inherited. So inheritance ends if the heir or a third of the nodes reboot, or if the nodes or the cap in `mesh.toml` change.
  Delete a gateway that will be away for long.
- Requests that a server had not confirmed when it lost power keep their permits until it is back or removed.
- Without a 100, a handler that never ends or closes keeps its permit until the application restarts, and a long-poll keeps its permit while it lasts.
- A slow application that does not say 100 can fall short of 1/(1+T). With several services, one route reaches it only up to T = 0.78 s, and gets seven eighths of it at 1 s.
- An upload over 256 KiB keeps its permit until its answer begins, so slow ones from several sources can leave others only three quarters of the cap.
- Under lasting excess some newcomers get 503 and not a reset at the SYN: one for every 18 that are reset in `tests/admission`'s model at 1:1000, one for
  30 at 1:200, and one for three with five origins of three gateways at caps of 72.
- A gateway whose `max_connections` is taken up by large pools resets their further connections after the handshake, and not at the SYN, however little of the cap is in use.
- A burst that is over the caps for a second is partly refused, since no request may wait for long.
- With several services, a burst of over half a gateway's share for one of them, all at one instant and on many routes, is taken for a frozen application's. The rest of it detours or is refused.
- A gateway cannot count the time that a request or its refusal spends at a site or on the way. On machines that are out of CPU, refusals can take over 2 s.
- The services share one cap and one door. A flood that fills the cap turns away new connections to all of them, so give each service that must not do that a `max_rps`.
- Sites refuse a share of all SYNs but those of partners and regulars. A heavy source's handshakes are reset by the gateway, until a ban or a limit stops them at the sites.
- Routes and sources are counted by a secret hash with 4,096 values. Two that have the same value share one limit.
- Each 10 ms of round trip to the application costs 1% of its cap.
- Some bots cannot be told from clients. A busy newcomer gives way to them unless it is in `partners`.
- A gateway that is short of CPU refuses below 90% of the cap, and under excess demand may use less than 95% of it. Size the gateways for `cap_rps`.
