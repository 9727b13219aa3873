# A snapshot passed for the true disk after a start on an empty one

**Found by** a model tester. A lone gateway started on an empty disk, and was then given a snapshot. All 20 payments since the snapshot ran again.

**Cause.** Keepers held one reach for each voter, and the empty disk's replaced the true one's. The snapshot was then compared with another disk's log, and could not fall short.

**Fix.** Keepers hold the reaches of a voter's last nine disks, and a disk is checked against its own. A keeper that knows only other disks no longer counts
as remembering this one, so keepers of 0.4.0, or a tenth disk, lead to refusals and not to a second charge.

**Cost.** `Reach` has one more optional field.

**Tests.** `test_a_start_on_an_empty_disk_leaves_the_evidence_of_the_earlier_one`, `Keeper.KnowsAnOldCopyOrAdmitsThatItHasForgottenTheDisk`.
