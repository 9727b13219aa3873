# A controller that was left out once made no majority

**Found by** a model tester. Two controllers resumed without the third. After a power cut, the third and one of the two never resumed.

**Cause.** The resumption had removed the third's member.

**Fix.** [Epochs](../../decisions/store/store-epochs.md) count configured controllers, and a controller keeps its old data while it joins.

**Test.** `WitnessedStoreTest.AControllerThatWasLeftOutStillMakesAMajority`, `FiveControllersTest`, and `FLAW_OLD_MEMBERS_WITHOUT_THE_ABSENT` in the model.
