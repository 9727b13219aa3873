# A restored plan drained the last site

**Found by** a model tester. Two sites were serviced in turn, and the plan was exported during the first one's turn. The store was lost during the second's, and all nodes restarted.
`steering import` then said "the plan is in force", with both sites drained and no route left.

**Cause.** An import [stamped every drain anew](import-replaces-a-later-pin.md), so the file's drain beat the later undrain that its site remembered. And while no transit was sure, as is usual
just after a restore, an import skipped the guard of the last route.

**Fix.** Drains and pins have one rule. One whose stamp in the file is older than the known one is left out. Otherwise a site's drain or pin keeps the file's stamp, so a site that is away can still correct it.
One that was written by hand has no stamp, and is a new command. An import that would leave no transit in the orders is always refused.

A machine's drain still comes back with an import, which is refused if it would leave its site no machine. Leaving it out too was tried, and broke the use that `ADrainedMachineOutlivesTheLeaderAndIsPartOfThePlan` tests.

**Cost.** An old export no longer serves to repeat a drain or pin that has been lifted. Its command does.

**Tests.** `SchedulerTest.AnOlderPlanBringsBackNoDrainOrPinThatWasLiftedSince`, `SchedulerTest.RefusesAPlanThatDrainsTheLastSiteBeforeAnyHasReported`.
