# After a voter's short pause, a key's second use got the first one's receipt

**Found by** a model tester. A voter was paused for 8 s while 60 outcomes reached its socket. The keys were used again just after their retention. Retries at that gateway got the expired receipt or 422.

**Cause.** A voter dates an owner's update by when it reads it. So the two uses lay less than a retention apart there, and it kept both.

**Fix.** An attempt that was sent had won. Beside an outcome, that takes a supersession or a quorum that has forgotten the key. So without a supersession, half a retention between the two is enough to drop the earlier. A bare claim still needs a whole one.

**Not taken.** Dating an outcome by its oldest copy. One voter's fast clock would then make all of them forget a key early.

**Left.** While the second use is still running, that voter can replay the first for as long as it was paused.

**Tests.** `BookTest.AnOutcomeThatWasDatedLateYieldsToItsKeysNextUse`, `BookTest.ALateFailureDoesNotPassForItsKeysNextUse`.
