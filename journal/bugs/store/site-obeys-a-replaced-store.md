# A site that hears only a replaced store takes its plan

**Superseded:** [only an operator founds a store](../../decisions/ledger/founding.md).

**Found by** the developers, by reading. It needs a forced store, the abandoned one still running, and a site that has restarted or has not heard the new leader for 10 s.

**Cause.** A site forgets the highest term when its leader falls silent. It must: from where it stands, that leader may have been a [stray](stray-founding-empties-the-store.md)
that has gone for good, and the lower term the mesh's own store.

**Partly mended.** Drains and pins bear [stamps](../steering/pin-hides-a-lost-drain.md), so the replaced store can undo none. Only the planner's levers are left.
The gateways know which store is witnessed, and sites could ask them. That was not built.

**A failed try.** The site refused every term below the one on its disk. The open test passed, and both cases of the other history failed: the site no longer obeyed the mesh's own store.

**Tests.** `SiteEndTest.KeepsAPinAgainstAReplacedStoreThatItAloneHears`. `KeepsItsPlanAgainstAReplacedStoreThatItAloneHears` is expected to fail, and
`test_a_site_that_has_heard_a_stray_store_obeys_the_meshs_own_again` plays the other history.
