# Ending a hold lifted every block for a moment

**Found by** a model tester. A site answered blocked SYNs for 0.3 s while the very same rules were restored.

**Cause.** Sites were sent an empty snapshot, and then each version written during the hold.

**Fix.** The write that ends a hold moves the log's start to its head, and the leader sends nothing until it has that snapshot. A log on hold is now compacted too.

**Test.** `test_a_restore_after_a_loss_lifts_no_block_on_its_way`, and `LostStoreTest.TheEndOfAHoldIsOneSnapshot`.
