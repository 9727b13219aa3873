# After a rebuild with new profiles, restored rules on accounts match nobody

**Found by** a model tester. The restore was acknowledged and listed the rule, but the blocked credential got 200.

**Cause.** New profiles have a new `account.key`, and the rule holds a digest made with the old one.

**Open.** No fix was tried. A backup could carry the key's fingerprint, for the restore to check.

**Test.** `test_a_restore_with_new_profiles_blocks_its_accounts_or_says_that_it_cannot`, expected to fail.
