# A write that a restore had removed was reported as acknowledged

**Found by** a model tester. A write during a hold was stored and failed. The restore removed it, and its retry got the old receipt.

**Fix.** A receipt says whether the log was on hold or unchecked. A restore in that state forgets the ids of the withheld writes before it, so their retries apply. After `resume` the ids stay.

**A failed try.** Refusing every write during a hold also worked. But 0.4.0 lets an operator prepare rules then, and two testers' cases relied on it.

**Cost.** One optional field in receipts.

**Test.** `test_a_write_that_is_retried_across_a_restore_is_enforced_once_it_is_acknowledged`.
