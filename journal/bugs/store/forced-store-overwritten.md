# Old disks overwrote a forced store

**Found by** a model tester. After a forcing and a power cut, all that had been acknowledged since the forcing was gone.

**Cause.** Disks were ranked by Raft's term and index, and the abandoned log was the longer.

**Fix.** [Epochs](../../decisions/store/store-epochs.md) rank first, and a forcing outranks all that it replaced.

**Test.** `EtcdStoreTest.AForcedStoreOutranksTheLongerLogsThatItReplaced`.
