# The posture did not come back after an overload that was no flood

**Found by** a model tester, before release, in the fix for [restoring into a flood](restore-under-flood-strands-link.md). A site lost its session, its
usual load filled a small link elsewhere, and the planner withdrew that. The site came back, and the link stayed withdrawn.

**Cause.** The planner waits until nine tenths of what a flood added to the total load have gone. Here nothing was added, so the swing of the usual load
passed for the flood.

**Fix.** When a link or a drained site returns, a flood that added under a tenth to the total is forgotten. Always ignoring such a flood was passed over:
one that was absorbed for a minute before the first change also seems to add nothing, and the posture must not be restored into it.

**Test.** `HelmTest.RestoresThePostureOnceASiteIsBackWhoseLoadHadOverloadedAnother`.
