# A rate limiter's 429 to a repeat hid a lost outcome

**Found by** a model tester. With `repeat_lost`, the repeat of a lost payment was answered with 429. That was replayed from then on, and the key left `ledger lost`, although the first attempt may have charged.

**Cause.** A repeat leaves its key lost only after a 409 or a 5xx (`ledger/claim/claim.cpp`). A 429 says as little about the first attempt.

**Fix.** It is not fixed yet.

**Test.** `test_a_rate_limiters_answer_to_a_repeat_leaves_the_key_lost` in tests/faults/test_limited_repeats.py is expected to fail.
