# A site went back when the gateways started last

**Found by** a model tester. After a power cut that took the controller's disk, a site went from version 12 to 2, and served blocked addresses.

**Cause.** A new store vouched before any gateway had spoken.

**Fix.** It waits for them; see [versions and terms](../../decisions/store/versions-and-terms.md), which gives the cost.

**Test.** `LostStoreTest.RestartedSitesWaitForTheGatewaysWord`.
