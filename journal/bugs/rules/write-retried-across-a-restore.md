# A write that a restore had removed was reported as acknowledged

**Found by** a model tester. A write during a hold was stored and failed. The restore removed it, and its retry got the old receipt.

**Fix.** While the log is on hold or unchecked, users' writes other than a restore get 503 and change nothing. Forgetting the ids instead would have applied a write twice after `resume`.

**Cost.** Rules can no longer be prepared during a hold, except as a backup file.

**Test.** `test_a_write_that_is_retried_across_a_restore_is_enforced_once_it_is_acknowledged`.
