# Protecting a network deleted the blocks inside it

**Found by** two model testers. A permanent block was gone after three seconds of protection. A sync that left out a protected entry kept that list's older `allow` for it.

**Cause.** Protection was enforced by editing the lists.

**Fix.** Lists hold what they were given, and the table leaves suspended blocks out of what sites get. A change of protection repeats the records that it suspends or wakes in the log, in the same format. Searching for them at each replay would have cost a new leader a walk of the table for every such version.

**Cost.** Suspended rules count against the capacity. A controller of 0.4.0 that leads would serve them.

**Tests.** `test_a_block_outlasts_a_brief_protection_of_its_network` and `test_a_sync_removes_an_older_allow_rule_for_a_protected_entry`.
