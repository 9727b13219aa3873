# `undo` overwrote later changes

**Found by** the developers. After `limit`, then `drop` on one prefix, undoing the first removed the block.

**Cause.** An undo applied the old records without a look at the present ones.

**Fix.** Each undo record bears a fingerprint of what its write left. A rule that differs from that is kept and counted, unless it merely expired. If all are, the undo is refused.
Comparing versions would have been simpler, but could not see a later removal, and would stop a user from undoing two writes in turn.

Undo data from 0.2.0 has no fingerprints. It is judged by version, which cannot see a later removal, and by the receipt's count of removals. If the write removed nothing, a rule
that is gone is kept so. If it removed some and more are gone, nothing tells which, and the undo is refused. A later write that puts back as many of the removed as it takes
of the others still passes unseen.

An expiring rule that was also removed by hand is not counted as kept once it would have expired. That is no bug: the undo finds just what it would have found without the removal.

**Tests.** `BookTest.AnUndoLeavesLaterChangesAlone`, `BookTest.AnUndoWithoutFingerprintsBringsBackNoRuleThatWasRemovedLater`, `test_undo_leaves_a_later_change_alone`. **Cost.** A few bytes wherever neighbouring changes differ in kind.
