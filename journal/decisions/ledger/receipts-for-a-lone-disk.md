# Receipts for a lone disk

**The problem.** In 0.3.0 a lone gateway [told the controllers and sites](../../bugs/ledger/lone-gateway-on-a-snapshot.md) how far its log had got, and waited for none of them.
`tests/faults/test_old_disks.py` makes those programs charge twice in four ways:

| Way | Cause |
| --- | --- |
| A power cut takes every node, and the gateway returns on a recent snapshot | Keepers wrote only once a second |
| The only site that knew is still down | A restart waited for no site |
| A gateway and a controller that share a host are restored together | They are two votes of three, and only gateways told their reach |
| One snapshot is restored twice, with the controller on the same host | After the first time, the log and the keepers' word had no run in common. A log now names its first run, and counts those that it has dropped |

**Options.** Whoever stores a position must be heard after a restart. Payments must also go on without the controllers, as the manual promises. Only the last was built.

| A claim waits for | A restart waits for | Verdict |
| --- | --- | --- |
| The controllers | The controllers | Payments stop with the controllers |
| A majority of all keepers | The same | With one controller and one site, likewise |
| Any one keeper | All of them | A site that has been down for a week blocks every reboot |
| Half of the controllers, or one site that an earlier stored reach names | Most controllers, and the named sites | Chosen. A client implies a site, and a site that has been gone for 10 s is not named |

A site that dies together with the gateway, and stays down, still blocks new keys. Nothing can tell that from a site that took payments while it and the gateway were cut off from the rest.

**No new way to refuse.** A disk that has yet to be checked counts as lost in `placement.cpp`. So the wait of one retention, `force-change` and the line in `status` are those of
[lost ranges](../../bugs/ledger/automatic-waiver.md), and the refusal ends by itself when the missing node speaks.

**Wrong guesses.** We meant to find shared hosts by equal addresses in `mesh.toml`, but gateways and controllers must each have their own. A node now asks the kernel which addresses
are its host's. Holding the claim at its owner would have missed a retired origin's gateway, which asks the lone voter from afar; so the voter holds its reply.

**Cost.** The median time of a keyed request in ms, from Python clients that pause 10 ms between requests. The mesh shared three cores of a machine whose load was about 50, so only large differences mean anything. Runs alternated.

| Lone gateway | 0.3.0 | With receipts |
| --- | --- | --- |
| Keepers beside it, 1 client | 6.2, 9.3, 9.9 | 7.5, 16.1, 11.7 |
| The same, 16 clients | 19.2, 12.6, 10.1 | 27.9, 26.2, 11.6 |
| Keepers a round trip of 20 ms away, 1 client | 35, 42, 42 | 67, 69, 72 |
| The same, 16 clients | 39, 47, 42 | 65, 68, 70 |

That is one round trip and the keeper's write, however many claims share the commit. The write replaces a file, with two syncs; writing in place would save one, and was not tried.
A mesh of three origins holds no vote and asks for no receipt. Over six runs each, its medians with one client were 3.1 to 6.3 ms before and 3.0 to 6.7 after.
With 16 they were 6.3 to 26.6 and 8.1 to 30.1, and worse in four pairs of six; that needs an idle machine to settle.

**Left.** Containers or virtual machines that share a disk are not seen to. A keeper that is restored or emptied with the gateway knows nothing.

**Tests.** Those above, and `Receipts.ARestartHearsOfEveryVoteThatCountedOrWaits`, which tries random keepers after every step of 300 random histories.
