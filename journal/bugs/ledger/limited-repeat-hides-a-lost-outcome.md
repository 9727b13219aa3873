# A rate limiter's 429 to a repeat hid a lost outcome

**Found by** a model tester. With `repeat_lost`, the repeat of a lost payment was answered with 429. That was replayed from then on, and the key left `ledger lost`, although the first attempt may have charged.

**Cause.** A repeat leaves its key lost only after a 409 or a 5xx (`ledger/claim/claim.cpp`). A 429 says as little about the first attempt.

**Fix.** The key also stays lost after 401, 403, 407, 408, 421, 423, 425, 429 and 499, which something in front of the application may give without a look at the key. Such a repeat counts among the eight, unless its status declines the request.

**Test.** `test_a_rate_limiters_answer_to_a_repeat_leaves_the_key_lost` in `tests/faults/test_limited_repeats.py`.
