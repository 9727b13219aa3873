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

**Restored keepers** vouched for a snapshot too. Each save makes a new file, so a keeper now knows a copy by a birth time that is later than its content. Its word can then show a disk to be old, but vouches for none.
So a mesh whose every state folder is copied while it is down needs `force-change`, even if the copies are whole.

**No fix is possible** if whole file systems go back, with their inodes (`every_disk_is_a_snapshot[blocks]`). Every byte that a node can read is then as it would be after a power cut at the time of the snapshot, and the mesh must resume after that.
A file system without birth times is the same case, as is a keeper that was down all along while those that knew more are blank.

**Tests.** tests/faults/test_blank_keepers.py.

**Left.** Files of 0.4.0 and earlier are not taken for copies. At first they were, and the released disks, which the tests unpack, then no longer opened.
