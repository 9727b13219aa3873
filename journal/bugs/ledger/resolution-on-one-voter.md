# `resolve` confirmed an answer that only one voter had

**Found by** a model tester. A gateway lost the other two origins, and at once took `resolve done --answer` for a stored 502. The command exited with 0 and printed the new status. After that gateway died, retries and `ledger show` gave the 502 again.

**Cause.** The look-ups before and after the change (`src/ledger/resolve/key_api.cpp`) both end at the first voter that has an answer, which is the gateway's own. The gateway takes a moment to notice that it has no majority.

**Fix.** It is not fixed yet.

**Test.** `test_a_supplied_answer_outlives_the_gateway_that_took_the_command` in `tests/faults/test_resolving_under_faults.py`.
