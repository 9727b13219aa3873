# One merchant's row resolved another's key

**Found by** a model tester. Two accounts used `order-1001`. The row of the paid one marked the lost one as done, for good.

**Cause.** Keys were matched by their text alone.

**Fix.** A row names a request only if its key and other cells hash to one that the ledger holds, and to no other.

**Cost.** Where keys have accounts, the export must have them too.

**Test.** `test_a_row_resolves_only_the_key_of_its_own_account`.
