# A restore ends blocks whose time should have stood still

**Found by** a model tester. A block had 15 s left when the only controller lost its disk. The site still enforced it 18 s later, and the restore then lifted it.

**Cause.** A restore [takes the backup's age off each rule](restore-revives-expired-rules.md), and the lost store cannot say how much of that was an outage. A feed that was renewed after the backup would be lifted in the same way, until its next sync.

**Open.** No fix was tried. It would need the sites to say which of the rules they still enforce.

**Test.** `test_a_restore_keeps_a_block_whose_time_stood_still` in tests/faults/test_backups_in_outages.py, which is expected to fail.
