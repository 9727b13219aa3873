# A spray of values reset a limit that has none

**Found by** a model tester. After 400,000 values of another rule's `per header`, a daily limit of 10 passed 19.

**Cause.** All limits share one table, and a full set gave up the meter that had used the least of its limit.

**Fix.** A bit of the key marks a limit without `per`. There are at most a few hundred, and they stay while they count anything.

**Still open.** Chance overfills some sets below the stated number of values, so a few in a thousand then pass again.

**Test.** `RuleMeters.ALimitWithoutValuesOutlastsASprayOfSpentOnes`.
