# Blank keepers vouched for a snapshot

**Problem.** A model tester put the gateways back to snapshots, emptied the controller's and the site's disks, and ran `seawall found --force`. Keys paid since the
snapshots ran again, with one gateway and with three. The gateways had a roster, so the founding took the ledger to be whole. Each had heard a keeper, and a keeper that knew nothing passed for one that knew of nothing later.

| Option | Outcome |
| --- | --- |
| Refuse keys after every forced founding | Not built. Losing a lone controller's disk would stop payments, although running gateways have every key |
| Have the controller refuse when its store lacks the roster | Not built. It stores the roster with the next change, and would have no doubt left after a restart |
| A voter that has voted before waits for a keeper that remembers it | Chosen. It uses the wait for [receipts](../../decisions/ledger/receipts-for-a-lone-disk.md), and needs no new message or file |

The stored roster says whether it has voted. One from before 0.3.0 does not count, so an upgrade expects no keepers' files from those releases. A keeper now stores a voter's first reach at once, so that
a power cut in a new mesh's first second does not look like a loss.

**Cost.** Gateways with sound disks are refused too, if a majority reboots while every controller and site loses its disk.

**Left.** A keeper that is as old as the snapshot still vouches for it, whether it was restored or was down all along, if those that knew more are blank (`every_disk_is_a_snapshot`).

**Tests.** tests/faults/test_blank_keepers.py.
