# `resolve` replaced a stored success at a voter that had yet to copy it

**Found by** a model tester. A stored 502 was freed, and its retry got 200, while a gateway was down. As that one returned, `resolve done --answer` was accepted, although a stored success cannot be changed. After the mesh was ready again, 17 of 60 retries got the supplied answer, and the rest the real one.

**Cause.** `Owner::look_up` ends at the first voter that has an answer, and `KeyView::objection` then asks only that the ledger is available. The key ends with two answered attempts, and each voter leads with the one that it stored first.

**Fix.** It is not fixed yet.

**Test.** `test_resolve_does_not_replace_a_success_that_a_returning_voter_has_yet_to_copy` in `tests/faults/test_resolving_under_faults.py`.
