# Just after an upgrade, a lost store can pass for the real one

**Found by** a model tester. The newest rule version was still one that 0.2.0 wrote. The store was lost, and took writes up to that same number before it heard a gateway.
The log did not go on hold, and the new version was acknowledged while the site enforced the old. **Open.**

**Cause.** 0.2.0 gave a version no term, and an unknown term conflicts with none. The first write after the upgrade ends the danger.

**Not built.** Taking an unknown term for a conflict would put the log on hold in every rolling upgrade, since a node on 0.2.0 reports no term for any version. Nodes would have to say which of the two they mean.

**Test.** `test_a_lost_store_is_noticed_although_it_has_reached_the_last_version_of_0_2_0`, expected to fail.
