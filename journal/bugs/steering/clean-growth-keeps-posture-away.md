# Clean load that grew during a flood kept the posture away

**Found by** a model tester, before release, in the fix for [restoring into a flood](restore-under-flood-strands-link.md).

**Cause.** The flood was measured by the mesh's total load, so clients' growth passed for its remains for hours.

**Fix.** Sites report how much of their load the filter passed on, and only the rest counts. Junk under a twentieth of the narrowest link is ignored.

**Cost.** A surge of traffic that passes the filter does not hold the posture off, as in 0.2.0.

**Test.** `HelmTest.RestoresThePostureAlthoughCleanLoadHasGrownDuringTheFlood`.
