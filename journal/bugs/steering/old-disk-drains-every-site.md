# A store from an old disk drained every site

**Found by** a model tester, before release, in the fix for [lost drains](drain-lost-with-the-store.md). One site was drained when the controller's disk was copied.
Later it was undrained, and the other drained. Once the copy was forced, neither announced.

**Cause.** The leader added each site's drain to those of the store and lifted none, in case the store's were given after the loss.

**Fix.** Each site's last command bears its time of day. A site that has heard more commands than the store is believed, unless the store's last is the later one: then both are kept.
Repeating a drain or pin counts as a command. The clocks matter only between stores that have parted, and need only be better than the time between two commands. [Stamps](pin-hides-a-lost-drain.md) have since replaced both.

**Failed try.** The state first noted which sites had yet to report their last command. A second model tester found three holes. The note was on the old disk too if the drained site
had been down, so every site was drained again. A repeated drain left no note, and was lifted. And a site that started on another's disk lifted its own drain with that disk's count.
The file now names its site and mesh.

**Tests.** `test_a_store_from_an_old_disk_brings_back_no_drain_that_was_lifted`, `test_a_drained_site_stays_drained_on_the_disk_of_another` and
`HelmTest.ASitesLaterCommandsReplaceThoseItHadHeardAndNoOthers`.
