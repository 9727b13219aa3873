# A clean stop threw away answers that no voter had

**Found by** a model tester. A stopping gateway, whose votes had moved, was cut off for 6 s. It answered five payments and exited, and all five were lost for good.

**Cause.** It waited a fixed 2 s for the ledger.

**Fix.** It waits while any outcome is at no voter within reach, for up to a minute. A second signal still ends it at once.

**Test.** `test_answers_outlive_a_stop_during_a_short_partition`.
