# A restore ends blocks whose time should have stood still

**Found by** a model tester. A block had 15 s left when the only controller lost its disk. The site still enforced it 18 s later, and the restore then lifted it.

**Cause.** A restore [takes the backup's age off each rule](restore-revives-expired-rules.md), and the lost store cannot say how much of that was an outage. A feed that was renewed after the backup would be lifted in the same way, until its next sync.

**Fix.** Each site and gateway tells how long ago the controllers last vouched for its rules. A store on hold vouches for nothing, so a restore leaves the shortest such time out of the backup's age.

**What is left.** An outage still counts if the store came through it whole, or if every site and gateway restarted before the hold ended (`every_node_restarted`). They would have to write the time to their disks.

**A race** showed in CI: a restore that came before any site had been heard still dropped the rule. It now waits for one, for the leader's first 5 s.

**Test.** `test_a_restore_keeps_a_block_whose_time_stood_still` in tests/faults/test_backups_in_outages.py.
