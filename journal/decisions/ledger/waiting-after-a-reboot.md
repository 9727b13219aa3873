# Waiting after a reboot

**The problem.** A disk cannot show that it is an old copy, and nor can a second disk that went back with it. Three [double](../../bugs/ledger/gateways-lose-their-last-second.md)
[charges](../../bugs/ledger/awaited-site-is-given-up.md) [came](../../bugs/ledger/controller-returns-with-its-old-profile.md) from trusting such disks while the node that knew better was away.

**The rule.** Memory vouches, and disks only object. Where too few nodes have kept their memory, the ledger waits for the absent ones.

| Who has restarted | Who is awaited |
| --- | --- |
| A majority of a range's voters | Most controllers, and the sites that the voters had sessions with |
| Also one of those keepers | Every controller and site |
| The store, and with the absent gateways a majority of seats | Those gateways |

| Option | Verdict |
| --- | --- |
| Always wait for every site | One that has been down for a week would stop payments at each reboot of a lone gateway |
| Refuse after every power cut until an operator vouches | It closes the last case too, but a mesh must resume by itself |
| That, as a setting | Off by default, it would protect nobody |

**Cost.** After a power cut, one gateway or site that stays down stops keyed requests. So does a reboot of the only controller while one of two gateways is down, and a lone gateway's
reboot beside a blank site. Status names the node, and `ledger force-change` gives it up, which loses no key if no disk was restored. A restart that keeps `/run` awaits nobody.

## What has no fix

1. Every node stops at noon, and the disks are copied block by block. The mesh starts, charges K and loses power. The copies are put back, and all start at 12:05. K is retried.
2. Every node loses power at noon, and all start at 12:05. K is sent for the first time.

Every node is present, with equal bytes and an equal clock, and the request is equal. So the mesh does the same in both. It must serve K in the second, and so charges twice in the first.
The same holds for any loss that leaves just this state, such as disks that all drop their last synced writes in the power cut.

A model tester checked this, and named its premises: that a mesh resumes by itself, and that its hosts offer no counter that outlasts a restore, such as a TPM's.

## What is left for its cost

Voters that need no receipts can lose what they wrote after their last word to a keeper. That is about 0.1 s, or a second if the keepers lose power too. A receipt for every claim would close it, at a round trip and a write each.
And they do not await a site that was away for 10 s, and then alone carried payments while all the other keepers ran on, cut off.
