# The cap: loans that lapse, and a door that rations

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
clients from the others, so those two may be the check's fault. That has not been confirmed.
