# A store from an old disk drained every site

**Found by** a model tester, before release, in the fix for [lost drains](bug-drain-lost-with-the-store.md). One site was drained when the controller's disk was copied.
Later it was undrained, and the other drained. Once the copy was forced, neither announced.

**Cause.** The leader added each site's drain to those of the store and lifted none, in case the store's were given after the loss.

**Fix.** The state notes which sites have yet to report their last command. Only for those are both kept. Any other site that is ahead has heard all that the store knows, so its word stands.

**Left.** If the disk was copied before a site had heard of its drain, that drain comes back. `undrain` lifts it.

**Tests.** `test_a_store_from_an_old_disk_brings_back_no_drain_that_was_lifted` and `HelmTest.ASitesLaterCommandsReplaceThoseItHadHeardAndNoOthers`.
