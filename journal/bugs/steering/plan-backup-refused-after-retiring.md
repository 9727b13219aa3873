# Retiring a drained site spoiled the plan's backup

**Found by** a model tester. `steering import` refused the whole file, so the mode and other drains were lost.

**Cause.** Any unknown name was taken for a typing error.

**Fix.** An export lists the links that the mesh had. If it shares a site with this mesh, those names pass. Others are still refused.

**Test.** `HelmTest.AnExportStillLoadsOnceASiteThatItNamesIsRetired`.
