# One bad bit in a controller's database lifts a block

**Found by** a model tester, who flipped a bit in the name of one version's page at the last leader, and restarted everything. The rule was gone, and nothing said so. **Open.**

**Cause.** etcd's database has no checksums, a version without pages passes for an empty one, and the sound controllers copy the disk that resumes.

**Not built.** Checking pages against receipts finds only this one kind of damage, and only once the sound copies are gone, so it would turn one lifted block into a mesh without rules.
A fix needs a checksum over the whole store, which the resuming controller checks before any other joins.

**Test.** `test_a_bad_bit_at_one_of_three_controllers_lifts_no_block`, expected to fail.
