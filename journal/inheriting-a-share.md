# Inheriting a silent gateway's share

## The problem

At 83% of the caps, one of six gateways being off for 45 s cost 61 s of impact and over 1,000 payments in the lab at 1:500. Its share lay unused, which left 78% of the caps.
With caps a fifth higher, the same fault cost 7 s. A silent gateway may be frozen between taking a permit and sending, or its requests may lie at a frozen server, so its share cannot just be taken.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| The controllers divide the cap anew | The cap would need their quorum, and it says nothing of what a frozen gateway still sends |
| Take the share, less the unread requests in the copies that sites hold | Those copies are 0.25 s old and no request waits for them. A gateway that is cut off goes on sending, and its copy stands still |
| Siblings lease to each other alone | Each of two sees the same whether the other is dead or only out of reach. Either both inherit, or the survivor loses its own share |
| A majority of all nodes renews and grants | A gateway whose sibling is dead would lose its own share once half of the nodes were away, which it never did before |
| Any site renews, and all sites must grant | One dead site of sixty would stop inheritance |
| The gateway declares a bound on its unread requests beforehand. Siblings or a third of the nodes renew, and two thirds grant | Chosen |

The bound is never inherited, since nothing proves that a gateway is dead. It is an eighth of the share above the recent peak, because at full load a tenth of the share can become unread in one tick.

## What went wrong on the way

- A grant was first to last half a second, like a loan. That leaves 0.2 s for a round trip to two thirds of the world, so it lasts one.
- A gateway that replaces a dead one took its share after 15 s of silence, while a sibling with the old file might be using it. A grant now counts as hearing the dead gateway's stake.
- A shard that is frozen just after reading the clock could take one permit on a lapsed lease. The model has that as `FLAW_SHARD_TRUSTS_ITS_LAST_CLOCK_READING`.
- The bound first grew by all waiting requests. Under excess demand those wait for permits, and an heir got 91 of 120. Only those with a permit free now count.
- With three witnesses the model passed 14 million states unfinished. It has the heir's own and the one that two quorums share: 858,450 states. So Spin does not check the quorums' sizes, loans or changes of `mesh.toml`.
  `Leases.TheCapHoldsThroughRandomFaults` runs the real quorums, on nine or ten nodes.

## Why it is not in the product yet

With a gateway off for 45 s, one run at 1:500 with three sites had 21 s of impact and 23 failed payments, and kept all five promises. That run also had sharing by traits, so the gain is not the leases' alone. The cap held in six tests with real clients.

But the design adds two ways over the cap: a gateway that is suspended with its monotonic clock stopped, and one that is cut off with a very different `mesh.toml`. Two of its own unit tests miss their throughput, with 201 against 204 and 221 against 228,
and it has not been tried beside a gateway's hand-over. It is kept in `experiments/share_leases` until those are mended. A lease should also end by the wall clock.
