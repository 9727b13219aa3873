# No route was left while the planner only advised

**Found by** reading. The plan withdrew a site, and the last other transit failed. In `advise` and `frozen` mode nothing was announced again, although a healthy site stood by.

**Cause.** Only the planner announced what its plan held back, and in those modes it may not act.

**Fix.** When no transit has a route, the leader announces on every usable transit that only the plan withdraws, and logs that as `rescue`. Pins and drains hold.
It does not ask the planner, whose proposal may pull other levers too.

**Cost.** A frozen plan can change, and stays changed until an import or `auto`. A link that must stay dark even then needs a pin.

**Test.** `HelmTest.LeavesNoBlackHoleThoughThePlannerMayNotAct`.
