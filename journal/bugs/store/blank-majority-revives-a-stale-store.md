# Two empty controllers made a stale third the store

**Found by** a model tester. Nobody forced anything, yet a site's version fell, a blocked client was served, and the next backup lost the rule. Taking both out of `mesh.toml` in one edit had the same cause.

**Cause.** With every controller present, the longest log resumed as after a power cut. But the two lost disks had been a quorum, so that log could lack any write. A gateway that had been away as long then vouched for it.

**Fix.** Each controller notes who the others are while it serves. If a majority are blank or removed, the store starts as a forced one does, and needs the same proof. A founding that was cut short leaves the same disks, so it first waits for a gateway that knows a store, or for all to say that they know none.

**Cost.** With a gateway gone too, and the sites without leases, the operator must restore or resume.

**Test.** `tests/faults/test_blank_majority.py`.
