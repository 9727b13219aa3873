# Playing real customers

The lab's clients paused, its application answered in 2 ms and never said no, and its only leaks were in places that the
gateway already rewrote. Faults that real users met in the first release could not show in any scenario. This entry has
what we added, and what that release (ea4fce2) does when it meets it.

## Choices

**An answer describes itself.** The last byte of its fresh value names its style: plain, declined, one of five leaks or
one of four look-alikes. Status, fields and body all follow from that value, so the client checks them as it reads, and
the history needs two flags and no bodies. The other way, a hash of each answer in the receipt and in the attempt, cannot
allow the one change that a leak needs. A leaky body ends in a link, and only the link's host may differ.

**A try is named by `traceparent`.** It used to be a field of our own, `Payment-Attempt`. A gateway that gives a stored
answer only to a repeat with equal fields would have refused every retry, unless the lab told it about that field, which
no customer would think to do.

**Credentials come in three forms:** `Authorization`, `Signature`, and a shared `Authorization` with an account field.
With the first alone, a gateway that knows a few field names passes the check of borrowed keys.

**A key is borrowed only after its answer,** on a connection of its own. Sent earlier, the copy could take the key, and
the score would fall for a reason that is no fault of the product. On the stranger's usual connection it would delay
that client's own request.

**A sleeper wakes by the attack's clock,** not 35 s after each connection. The latter is a ramp, and the harder case is
that addresses with a good history all turn at once.

**A merchant's retry never rejoins the pool.** An ordinary client's retry takes the place of the connection that it
lost. In a pool, the next request would queue behind it.

Look-alikes and borrowed keys are each 1 in 1,000, so they can move an old scenario's score by 0.1 points at most. The
clients' addresses and the schedule of a run with up to 4,096 connections on one machine are drawn as before.

## The first release against them

All runs are at 1:1000 on seed 1, with 8 sites and 1,000 rule changes a second, on 4 cores of a busy machine. They show
causes, and their scores are lower than an idle machine would give.

With look-alikes and borrowed keys raised to 1 in 100, 30 s of `merchants` had 12,500 requests:

| | Found |
| --- | --- |
| Borrowed keys | 29 strangers got the stored answer |
| Look-alikes | All 36 402s and all 35 redirects had their bodies and fields changed, and all 34 plain 200s their `X-Api-Version`. Those in gzip passed |
| Leaks in 2xx bodies | 4 reached a client |

The runs below had those three switched off.

| Run | On time | What broke |
| --- | --- | --- |
| `slow-app` for 45 s, with a tenth of its flood | 86.8% | 145 retries got a stored 429. With 150 ms answers the usable cap is about the demand, so queues stand and clients get 503 below the cap |
| `merchants` for 120 s | 72.8%, and 63.4% for merchants | 99.7% until the sleepers woke at 45 s, 70% after, and 58% once the second group of merchants came. Bots did 36% of the origins' work, none was banned, and 15,164 SYNs were refused |
| `upkeep` | 54.8% | Nothing was on time from 76 s, when the gateway had been deleted, until after 128 s. When a gateway restarted with an origin down, 56 to 65% were, until that origin came back |
| `quiet` at 265,000 requests/s, and five new merchants, which makes 93% of the caps | 97.3%, and 91.2% for merchants | 169 503s, 44 of them late |

`merchants` and `upkeep` ran with the cores full for part of the time, and a first `slow-app` beside `upkeep` was invalid.

We expected the last run to get merchants banned, as it has with other clients, and it did not. Our first pool took its connections in
turn, which spreads the load thin, and the `merchants` row is from that pool. Most HTTP libraries reuse the connection that was freed last, so
ours does now, but that drew no ban either. The watch on bans does work: in a run with four flooding bots it listed four addresses, among them the three that the gateways' logs name.

The order of reuse was the wrong suspect. That release bans an address only while it has hardly any recent request that followed a pause of 0.7 s, and only for
60 requests on one connection after it was told to slow down. With random arrivals some connection of a pool always pauses, in either order. It also needs four such addresses at one gateway,
and three origins split five merchants. So `new-merchants` has one origin, and `merchants.steady`: each connection sends every 0.4 s, as the workers of a batch job do.
Two runs side by side, on cores that were full, differed only in that key:

| `new-merchants` | Merchants banned |
| --- | --- |
| At random times | 0 of 5 |
| Steady | 5 of 5, from about 35 s after their first request |

A second run banned all five again, and today's product, beside it, banned none and kept its promises. But only 8% of its merchants' requests were on time, with a median wait of 0.47 s for all clients.
A steady connection whose answers take over 0.4 s can only fall behind, so the scenario tests bans, and its score says little.

To check that old scenarios compare, the old lab and the new ran `quiet` side by side at 1:4000 against the same programs. They scored 94.4% and 94.0%.
