# Just after an upgrade, a lost store passed for the real one

**Found by** a model tester. The newest rule version was still one that 0.2.0 wrote. The store was lost, and took writes up to that same number before it heard a gateway.
The log did not go on hold, and the new version was acknowledged while the site enforced the old.

**Cause.** 0.2.0 gave a version no term, and an unknown term conflicts with none.

**Fix.** A store sends nothing until it has heard the gateways, and now notes the first version that it so withheld. A node that has that number or a later one got it elsewhere, whatever its term.

**Not built.** Taking an unknown term for a conflict would put the log on hold in every rolling upgrade, since a node on 0.2.0 reports no term for any version.

**Left.** A node with such a version that is first heard only after most gateways, all with empty disks, have cleared the store.

**Test.** `test_a_lost_store_is_noticed_although_it_has_reached_the_last_version_of_0_2_0`.
