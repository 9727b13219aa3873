# Showing a request flood, and shedding its sources

## The problem

[Sharing by traits](sharing-by-traits.md) kept customers served, but the operator saw "88% of requests refused" and no attack. Every refusal still cost a gateway its work, and ten addresses that
reconnected for each request were never banned. Copies of all clients left new shoppers 45%. A gateway that was short of CPU shut out partners too.

Lab figures are single runs of `scenarios/request-flood.toml` at 1:1000, with 5 sites on four cores of a busy machine. Two labs at once on those cores lost 3 to 15 points, and we first took that for a regression.

## Naming it

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Which refusals are bots' | Those whose traits give odds of eight to one, unless the source is heavy and has a history within 20 times its rate | Every heavy request. It would hide a merchant that is refused for a sudden rise |
| Who is refused | Rates by the source's standing, which the baseline has already | An estimate of customers among the suspects. The odds only order requests, and are no probabilities |
| The rule | All values that have 85% of the excess each. The least usual rate among them bounds the harm | Testing it on a sample of requests. Gateways would have to keep clients' text |
| A rule that could match many customers | `count` | `limit`. Bots and customers would share it evenly, which is worse than the ranking that it replaces |
| Odd characters in a value | Leave that condition out | Replace them with `*`. A bot that calls itself `*` would have the operator block everybody |
| Texts for `top` | Ask the shards when an operator does | Keep the busiest always named. A value that only another gateway sees would be looked for in every request |

A rule ignores a path's letter case and extra slashes, and the route did not. Bots could have spelt the payment route anew, and so had `drop` suggested for it. Routes now ignore both.

## Shedding

A site cannot tell a bot from a shopper at the same address, and nobody can tell ten reconnecting bots from a new merchant without keep-alive. So the rule is a limit on SYNs and not a drop.
It cuts no connection, and stops mattering when the bot stops.

| Ten addresses, 334 connections a second | New connections on time | Bots' share of the origins' work |
| --- | --- | --- |
| No limit | 93% | 18% |
| A limit of 1.25 times what each was served, so that nobody loses anything | Not measured alone | 17% |
| Half of what each was served | 92% | 16% |
| The same, with neighbours counted over the mesh (chosen) | 93%, and 95% from 10 s on | 12% |

The gain is the handshakes that gateways are spared, and hardly any in newcomers' waits: they have 98% in peace. We had expected more.

The third row limited only five of the ten. A heavy address's requests that are unlike its bot's get the allowance that the address would have had alone, and any such request shows that it is shared.
Each gateway granted that by itself, so bots that copied the clients' mix had six allowances and passed for their own neighbours.

A limit for one address comes before an operator's broader rule for that minute. A plain drop still stops the rest of the handshake, so we left that.

## What the lab found

Its first run had 2,000 quiet bots that kept their connections. They used them again, so none was evicted, and the flow tables filled: 36% of new connections were on time, and 2,248 SYNs were refused.
No model had limited flows. Closing such bots' connections while the tables are full, and resetting their next handshakes, gave 80% and 21 SYNs.
Most of the rest are late, not refused. We think that they wait for permits, of which a gateway has only 60 at this scale, but have not run a larger one.

Two further steps broke `merchants`, which no model showed, since its clients have no traits. Both were taken back.

| Step | Gain | Harm |
| --- | --- | --- |
| Also close the connections of busy sources that are mostly refused | Not measured alone | New merchants lost their pools and became churners: 257 got 503 and 152 a reset, against 15 and none. That run also had a stall of 6 s |
| Keep a few permits free of suspects | 80% to 83% | The likely cause of 5 s in which 93.7% of the caps were used |

A surge to a mean of 88% of the caps, with 2,300 new connections in 5 s, had 26 refusals, and 27 before this work. Its busiest seconds were at 98%.

## Exact copies

| Option | Result |
| --- | --- |
| Count software and route for strangers apart, and compare them with other strangers (chosen) | Shoppers from 45% to 100% with real clients. On virtual time from 2.6% to 100% at a third of the caps, and from 2.5% to 27% at 83% |
| Compare that with the whole demand | Not tried. An honest crowd is all strangers, so it would get 503 and not a reset at the SYN |
| Let networks and the application's rejections say that a crowd is unlike clients (chosen) | A service with only shoppers keeps 100% against copies from other networks. Not measured without it |
| The site of arrival | Not tried. Steering moves clients between sites just when there is a flood, and the network says more |
| Call no source known for its first 45 s, so that a visit's later steps have a baseline | Shoppers of six steps got 100% either way. Merchants' first requests blurred the strangers' baseline, and two floods fell to 61% and 85% |

One flood lost by this work: with bots in one network at 83% load, shoppers went from 98.5% to about 93%. Ignoring the new trait's weak evidence did not mend it, and we have not found the cause.

## Regulars when CPU is short

They had been held to the door, because in one benchmark they were the whole crowd. Now they pass unless they make half of the handshakes that the shard has lately managed.
With RSA-4096 and 800 hellos a second, a partner went from 20% served to 100%, and a regular from 15% to 100%.
