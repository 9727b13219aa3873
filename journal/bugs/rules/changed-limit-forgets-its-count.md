# Lowering a spent limit passed more requests

**Found by** a model tester. A spent `limit 10` was changed to `limit 9`, and nine more passed.

**Cause.** A meter's key was a digest of the whole rule, with its number.

**Fix.** The key covers only the conditions and the period. Two lists can have limits with equal conditions, so only the lowest spends.

**Cost.** Keys differ from those of 0.5.0, so counts start anew in that upgrade.

**Still open.** Counts from two sides of a partition are not added. That needs a count for each gateway in each meter.

**Test.** `test_a_limit_keeps_its_count_when_its_number_changes_and_counts_once_in_two_lists`.
