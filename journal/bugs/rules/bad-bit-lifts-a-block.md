# One bad bit in a controller's database lifted a block

**Superseded** in part: [a digest](../../decisions/store/a-digest-of-the-store.md) now shows keys that vanish with their checksums.

**Found by** a model tester, who flipped a bit in the name of one version's page at the last leader, and restarted everything. The rule was gone, and nothing said so.

**Cause.** etcd's database has no checksums, a version without pages passes for an empty one, and the sound controllers copied the disk that resumed.

**Fix.** Each key has a checksum under `/sum/`, written in the same transaction. Every read compares both ways, so it sees a key that has changed, gone or appeared. The controller that resumes
reads everything before another may join, and a leader does when one joins. A controller that finds damage sets its data aside and counts as an empty disk, which the store already survives.
A lone controller so goes on hold. Forcing takes a damaged store as it is, and says so.

0.2.0 writes no checksums, and may lead again during an upgrade. Every leader first writes its term, so the checksums count only while that key's is right. Otherwise the next leader makes them anew.

| Option | Outcome |
| --- | --- |
| Check pages against receipts | Not built. It finds one kind of damage, and only once the sound copies are gone |
| A checksum inside each value | Not built. 0.2.0 could not read it during an upgrade |
| etcd's own comparison of members | Not built. It needs them all running, and a resumption starts one |
| A checksum of the value alone | Failed: the test renames the key and its checksum alike. It now covers the key too |

**Not seen.** Damage from before the first leader of this release, and damage that removes keys together with their checksums, as a wrong count in a page's header could.
The first has nothing to be compared with. The second needs a count of keys that every transaction keeps, though writes overlap and erase ranges; `EtcdStoreTest.AReadShowsAKeyThatHasGoneWithItsChecksum` is expected to fail.

**Cost.** Twice the keys, and one read of the whole store at each resumption and each join.

**Tests.** tests/faults/test_store_disks.py: `a_bad_bit`. `EtcdStoreTest.AReadShowsEachKindOfDamage` and `WhatALeaderWroteWithoutChecksumsIsNoDamage`.
