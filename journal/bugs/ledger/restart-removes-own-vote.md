# With one controller down, restarting a second ended the store

**Found by** a model tester. No write was acknowledged again, though two of three controllers were up.

**Cause.** The restarted one asked a leader without a quorum to remove its old member. That committed once the two resumed, and left the leader and the dead one as voters.

**Fix.** [Epochs](../../decisions/store/store-epochs.md): a resumption discards etcd's members.

**Test.** `WitnessedStoreTest.WithOneDownASecondMayRestartAtOnce`, and `FLAW_OLD_MEMBERS_AFTER_A_LATE_REMOVAL` in the model.
