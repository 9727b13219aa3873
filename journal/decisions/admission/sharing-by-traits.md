# Sharing scarce room by traits

## The problem

A thousand addresses that each asked every 2 s left merchants 26 to 40% of their payments, new shoppers none, and a partner's new connections none.
Every bot was within the allowance that is free to any source. So all demand was light, and the door closed on whoever came next.
Histories were also kept by each gateway alone, and counted retries. When a gateway died, 19 to 80% of large merchants' payments failed, and under 10% of others'.

## The design

Demand is the usual mix plus an excess. The best order is by the odds that a request belongs to the excess, and those odds became one more input to the
[one weight](one-order-of-sources.md). No queue, state or threshold says "attack". [The manual](../../../docs/internals/admission.md#traits) has the rest.

Figures are from `tests/admission/flood_test.cpp`, on one seed: three origins of two gateways, customers at 83% of the caps, and mostly 2.5 times the caps from bots.
They are the shares answered within 1 s. Of the 17 floods, 15 differ from customers in some way.

| A request's weight follows | Shoppers, over those 15 | Why not |
| --- | --- | --- |
| Its source alone | 0 to 11% | |
| Its least outgrown value | 0 to 12% | Nearly every bot has some value that has not doubled |
| The mean over its values, in doublings | 31 to 100% | One odd trait is lost among nine borrowed ones |
| Its most outgrown value | 95.5 to 100% | Shoppers of the merchant whose key the bots borrow got 23%, though their browser differed |
| The sum of the evidence, with a fixed say for each trait and at most 5 doublings from one | 26 to 100%, before the mends below | Shoppers and bots both ran to the top of the scale. With one odd trait in each bot it gave 26%, where the next gave 88% |
| The same sum, in which each further trait counts half as much (chosen) | 96.9 to 100% | That merchant's shoppers got 100% |

We expected the most outgrown value to do badly, and it nearly won. It even does better when bots copy the whole mix from addresses that they reuse: 99% of shoppers against 3%.
That is because it never leaves an excess to the door. But an honest crowd looks the same, and must be refused at the SYN.

## What each part gains

Each was taken out alone.

| Without | Result | With it |
| --- | --- | --- |
| Pools for rare and new values | Shoppers 0 to 35% in the four floods that make values up | 99 to 100% |
| A limit on how fast a baseline grows | Shoppers 61% after bots had stayed within the caps for ten minutes, at 33% load | 100% |
| A request that fits going first after 0.35 s, not 0.9 | Shoppers 75 to 100% | 96.9 to 100% |
| Histories over the whole mesh | A gateway lost at 87% load: merchants 72 to 73% | 99% |
| Excusing retries | An origin lost: 15.8% of large merchants' payments fail, and 3.9% of small ones' | 5.6% and 6.9% |
| Regulars passing the door | Bots copy the whole mix: large merchants 90%, small ones 77% | 99.8% |
| Regulars going first in the queue | The same flood: 94% and 97% | 99.8% |
| An outgrown source keeping its earned rate | No change here, since these merchants are steady | A quarter of the requests of one that has quadrupled stay light |

The price of preferring regulars falls on newcomers. With that gateway lost, shoppers are on time in 37% of cases, where separate histories gave them 78%.

`bench-admission` gave 1.0 to 1.3 µs a request in the shard and 1.2 to 1.5 µs in the supervisor, in three runs on busy cores. That includes weighing the source, which was done before.
While room is short the shard takes 1.4 to 1.9 µs. The JA4, once for each handshake, is not included.

## What went wrong

- **Excusing every refusal** let a source ask for four times its history and stay light. Now only refusals of light requests are excused.
- **Counting "asked less refused" as served** credited a flood's first second, since its refusals came after the clock had stopped.
- **NAT addresses passed the door** as regulars, and kept adding connections under excess. Newcomers' 503s rose from 4 to 12 for each 100 resets. An address with many idle connections is now no regular.
- **Ranking strangers behind known clients in every excess** cost `over-cap` 1.5 to 6 points. It is done only above 1.5 times the caps, which a closed door cannot mend.
- **Handshakes at one gateway were set against a history of all six**, so one-shot bots were light, and `merchants` fell to 92 to 96%.
- **A table of 8,192 sources** forgot 3,600 bots between their requests, because shoppers' entries pushed them out. We tuned the scoring in vain before we saw it. With 65,536, shoppers went from 78 to 99%.
- **Keeping permits free** of heavy requests during a flood gained shoppers 0 to 5 points, and the shorter wait 2 to 10. It was dropped.

The worst 5 s of the cap's use lies near 95% at small caps, and any change draws its seeds afresh. One seed fell to 94.1%: the door stayed at 5% for a second although every queue was empty.
Empty queues now overrule the average of open connections' demand. That seed rose to 95.3%, and the mean of 20 stayed at 96.8%.
With five origins of three gateways one seed in 20 is still under 95%. With all of the above taken out, it was one in 14.
`EightyOfThemShareATightCapOf120000Fairly` is as close to its edge: it failed on a version that only drew one more random number for each request.

## Making the simulations repeat

One seed gave different results in different processes, and now and then a test failed. Summaries and gossip listed their counts in a hash map's order, which Abseil varies on purpose.
They now list them in order of arrival (`tallies.hpp`). We did not try sorting, since a shard would have to sort up to 20,000 entries in a tick.
Every simulation now prints the same figures in separate processes, and under the sanitizers.

It costs a little. These are three alternate runs of `bench-admission` on busy cores, in µs a request. Its target is 3.

| Order | With room | Short of room |
| --- | --- | --- |
| The hash map's | 2.72, 2.79, 2.81 | 3.46, 3.55, 3.57 |
| Of arrival (chosen) | 2.91, 3.09, 2.88 | 3.63, 3.54, 3.51 |

Three tests meet their limits only marginally. They pass on their own seed, but any change of admission's behaviour draws them afresh. We ran them on 30 other seeds for the gateways:

| Test | Limit | On its own seed | Seeds that miss | Worst |
| --- | --- | --- | --- | --- |
| `peak_just_like_everybody` | 99% of merchants' requests on time | 99.5% for large ones, 99.6% for others | 4 | 98.2% |
| `quiet_just_like_everybody` | The same | 99.4% and 99.2% | 5 | 98.3% |
| `HonestSurge` | No request fails | None does | 1 | 3 fail |

So the 99.8% above was a good draw: against bots that copy the whole mix, merchants get about 99.5%. We have not found where the rest is lost.

## What it replaced

The separate history of handshakes is gone, as are the arrays by resource, and the sixfold price of eager requests within a history. That price made a steady pool heavy as soon as answers slowed.

## Limits as built

- Bots that copy shoppers exactly, from the same networks, and use each address only once or twice, cannot be told from new shoppers. Both get the same share of the room that known clients leave.
- The same goes for the shoppers among bots that copy the whole mix. At 2.5 times the caps and a third of them in use, those fit. With 83% in use, about a quarter of shoppers get in.
- New customers who share every trait with the bots, such as one merchant's shoppers with one browser, give way with them.
- Bots that behave like customers for many minutes, while there is room, earn what they used.
- A new customer who asks many times during a flood looks like a bot that reuses its address. Only its other traits speak for it.
- The baseline needs 16 s of traffic with room. If all gateways are down for over 10 minutes during a flood, only sources' histories are left until it ends.
- A gateway must finish a handshake and read a request to judge it. If bots from fresh addresses leave it short of CPU, new shoppers are turned away with them. If they fill the flow tables, regulars are too.
- Sites never limit quiet addresses, nor pools whose requests the application accepts. A bot can avoid its limit by also sending a few ordinary requests.
- A new merchant that opens a connection for each request, and is mostly refused, is limited like a bot. So is a shopper who first comes to a bot's address once it is limited. Their SYNs are dropped, not reset.
- A limit comes before your own broader rules for that address's SYNs. A plain `drop` still stops the rest of the handshake.
- A gateway's main process spends about 1 µs on each request from a new address, refused or not.
