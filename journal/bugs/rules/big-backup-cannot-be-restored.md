# A large backup could not be restored

**Found by** a model tester. Two million rules made 66 MiB, and a call carries 60.

**Cause.** The text was sent as it was.

**Fix.** The command compresses it. The backup itself is still not compressed.

**Test.** `test_a_backup_of_two_million_rules_is_restored`.
