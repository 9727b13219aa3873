# A backup on hold replaced the good one

**Found by** a model tester. A timer saved the emptied store over the last backup, and none of 1,001 rules came back.

**Cause.** The backup and the plan's export ignored the hold.

**Fix.** Both are refused on hold, and before the store has been checked against the gateways. An empty backup needs `--force`. At first that
also refused the backup of a mesh that has no rules, so such a one now says that it has none.

**Test.** `test_a_store_that_has_lost_its_rules_or_may_have_gives_no_backup`.
