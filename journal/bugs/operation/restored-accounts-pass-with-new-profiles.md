# After a rebuild with new profiles, restored rules on accounts match nobody

**Found by** a model tester. The restore was acknowledged and listed the rule, but the blocked credential got 200.

**Cause.** New profiles have a new `account.key`, and the rule holds a digest made with the old one.

**Fix.** A backup with such rules names its profiles' authority in a comment. A restore under another authority tells the operator to add them again.

**Not possible.** Nothing can make those rules match, since the key is lost and no rule keeps its credential. A backup that held the key would let its readers test guesses at a credential.

**Cost.** None. Earlier backups get no warning.

**Test.** `test_a_restore_with_new_profiles_blocks_its_accounts_or_says_that_it_cannot`.
