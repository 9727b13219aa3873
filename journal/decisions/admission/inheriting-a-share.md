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

The bound is never inherited, since nothing proves that a gateway is dead. It is a sixteenth of the share above the recent peak, and an eighth at least.

## What went wrong on the way

- A grant was first to last half a second, like a loan. That leaves 0.2 s for a round trip to two thirds of the world, so it lasts one.
- A gateway that replaces a dead one took its share after 15 s of silence, while a sibling with the old file might be using it. A grant now counts as hearing the dead gateway's stake.
- A shard that is frozen just after reading the clock could take one permit on a lapsed lease. The model has that as `FLAW_SHARD_TRUSTS_ITS_LAST_CLOCK_READING`.
- The bound first grew by all waiting requests. Under excess demand those wait for permits, and an heir got 91 of 120. Only those with a permit free now count.
- With three witnesses the model passed 14 million states unfinished. It has the heir's own and the one that two quorums share: 858,450 states. So Spin does not check the quorums' sizes, loans or changes of `mesh.toml`.
  `Leases.TheCapHoldsThroughRandomFaults` runs the real quorums, on nine or ten nodes.

## The lease's term

It was 3 s, so inheritance began a second after sites had reset the dead gateway's clients, and those had gone to other origins by then. With 2 s it begins as they reconnect.
On one seed at 1:500, the ten seconds after the fault had 652 missed requests with 3 s, and 456 with 2 s. The price is that shards keep to the kept part once their supervisor has stood still for 2 s.

## Two new ways over the cap

The first version was set aside for these, and for two unit tests that missed their throughput.

**A suspended machine** wakes with its monotonic clock where it was, and so with a lease that others have outwaited. Loans had the same hole.

| Option | Verdict |
| --- | --- |
| Count on `CLOCK_BOOTTIME` | It misses a virtual machine whose wall clock is set as it resumes |
| A lease of so many requests, and not of so many seconds | It needs no clock. But a supervisor that is 0.2 s late for lack of CPU looks the same as a pause, and would stop its shards. The budget would also come off the bequest. Not built |
| Watch the wall clock's lead over the monotonic one | Chosen. It is constant but for a suspension or a step, and a step costs one renewal |
| Ask the witnesses | Chosen too. Each says how long ago it heard the renewal before. If that is longer than the gateway thinks it is since it sent that one, its clock has stood still. No delay can fake that |

The model already let a shard use a stale reading of the clock until its next confirmation, so the wall clock is read only there. A machine whose clocks all stop can still go over, until the first witness answers.
A first idea, to end the lease when a witness says that it has granted the bequest, would have throttled two siblings for 2 s each time that they heard each other again.

**A cut-off gateway with an edited `mesh.toml`** needed no lease if the file lacked its siblings, and few witnesses if it lacked those. Now a disputed stake calls for witnesses, and each of them says how many nodes its own file has.
Counting only witnesses with the same file would have cost a gateway its share whenever it was reloaded first while its sibling was dead.

**The throughput.** Of a cap of 240, an heir sent 201 where the test asks for 204. Halving the room above the peak mended that. With a cut-off gateway still sending, the origin got 221 of the 228 asked for, and then 226:
that gateway went on lowering what it kept, which nobody heard. It now lowers it only while renewals are accepted.

## What is left of the impact

At 1:500 the fault itself costs 10 or 11 s: 3 until sites reset the clients, and 7 while those return. For the rest of the outage about 1.5% of requests are late, where 0.6% are without a fault, and chance takes a second in three or four over the 2% that count as impact.
Half of those are first requests on new connections that go to a distant origin. The two origins with both gateways stay 91% full while the heir is at 75%, since connections last for minutes.

The first version's run had two resets that nobody traced. In a later run at 1:500, all 1,424 resets came within 3 s of the sites' verdict, on connections that were older than the fault.

At 1:250 that tail is gone: 0.45% were late in one run, and the fault cost 6 or 7 s on three seeds. The gateway's return costs 2 or 3 s more, since its heir lets go at once and the share must then cool for 2 s.
The heir could vouch that it has let go, but the new run's own wait of 1.75 s would remain. Handing the share back in steps, as clients return, should end that. It is not built.
