# One unreadable sector kept a voter out, and stopped a lone gateway's payments

**Found by** a model tester. Reads of 512 bytes of one stored response failed with EIO. A lone gateway refused every keyed request, also after a restart.

**Cause.** Only the archive took a read error for damage. Anywhere else it failed the store, and each opening read the same sector again.

**Fix.** A bad sector reads as zeros, so that checksums show what it cost: a response, an index that is made again, or a commit. One after the newest journal's last sound commit, or in `last-commit`, may hide a whole commit. It therefore sets the loss mark, and never passes for a torn write. Errors in two of those files, or in over 256 sectors of one read or replay, still fail the disk and change nothing, since it may come back whole.

**Cost.** With a bad sector in just those places, a lone gateway refuses new keys for a retention.

**Tests.** `LogStore.ABadSectorCostsOnlyWhatItHeldAndNeverPassesForATornWrite`, `ThreeCommits.ADiskThatCannotBeReadAtAllIsLeftAlone`.
