# Three running controllers had no store in the middle of an upgrade

**Found by** a model tester. Two controllers restarted into this release, and the third, still on 0.2.0, had the longest log. There was no quorum until it restarted too.

**Cause.** Only the longest log proposed an epoch, and 0.2.0 never proposes.

**Fix.** After 11 s without a proposal the next longest may make one, and so on every 3 s, if the gateways testify that it lacks nothing. A proposal is always safe: who resumes is decided as before, among those that promise.

**Cost.** The controller of 0.2.0 stays outside until it is upgraded. If two of three are on 0.2.0, or it alone has a witnessed write, it must still be restarted.

**Test.** `Entrance.ALongerLogThatNeverProposesIsPassedOverOnTheGatewaysWord`. The case itself needs 0.2.0's program, and was rerun by hand.
