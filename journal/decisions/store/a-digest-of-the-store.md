# A digest of the store

**Problem.** A key and [its checksum](../../bugs/rules/bad-bit-lifts-a-block.md) are written in one revision, so they lie together in etcd's file and can vanish together.
With one page of the rule log taken out so, 0.3.0 did not notice.

| Option | Result |
| --- | --- |
| A digest inside the rule log | Leaves out the plan, the roster and undo |
| A count of keys | Misses a key that goes back to an old value |
| A digest taken every few seconds | Misses the newest writes, which a crash is most likely to damage |
| One running digest | Each write must wait for the last, and the rule log keeps five in flight to hide the round trip |
| A sum of eight running parts | Chosen. Writes to different keys commute, so each in flight has a part of its own |

Only the last was built. The leader keeps a hash for each key in memory, so that it knows what an erased range takes away.
Writes that touch one key take turns. Every write of the rule log used to erase all old states, which would have made each wait for the last, so it now erases only those that are newly old.

The term's checksum carries the format's number, so a digest that has vanished does not pass for a store of 0.3.0. The first leader adds the digest to such a store in one transaction.
A store with keys and no term used to pass for one of 0.2.0, and now counts as damaged.

**Not seen.** The last writes vanishing whole, with their parts, leave a store that once was true. Damage to just the term's value or checksum makes the store pass for one of 0.2.0.

**Cost.** Two more keys in each write, and one read of all checksums when a leader begins. [Rule writes took as long as before](not-trusting-etcds-reads.md). A large store's change of leader was not timed.

**Tests.** `vanishes_with_its_checksum`, which fails on 0.3.0; `DigestTest.*`; `EtcdStoreTest.AReadShowsAKeyThatHasGoneWithItsChecksum` and `AStoreWithChecksumsAloneGetsADigest`.
