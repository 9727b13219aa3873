# The posture came back into a flood that was still there

**Found by** a model tester. Five minutes after a flood had been moved to a large site, the small link was announced again, filled, and could not
afford another withdrawal.

**Cause.** Calm meant only that nothing was overloaded.

**Fix.** The state keeps the mesh's total load before the flood, and its peak. Calm begins when nine tenths of the difference have gone. The load
before drifts towards the present over six hours, in case clients have grown.

Asking the planner for a forecast was tried first. It remembers a minute of loads, so it no longer knows where the flood came from, and in a test it
gave the returning site under 1% of its capacity. Waiting until a link can afford to undo its return never ends: with Junos the return itself uses
that up.

**Cost.** The posture stays away for as long as a flood lasts, even one that it could carry.

**Test.** `HelmTest.DoesNotRestoreThePostureIntoAFloodThatItHasMoved`.
