# A restore banned a partner again

**Found by** a model tester. A merchant was banned, backed up, and then listed in `partners`. A restore brought the ban back.

**Cause.** The leader looked for banned partners only after a reload or an election.

**Fix.** It also looks after a restore or an undo. The ban is in force for the moment until that next version.

**Test.** `test_a_restore_leaves_no_partner_banned` in `tests/faults/test_partners.py`.
