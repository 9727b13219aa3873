# A repeat's large 409 or 5xx marked its key done

**Found by** reading. With `repeat_lost`, such an answer should leave the key lost. One that was too large to store, or whose source was past its allowance, closed the key for good.

**Cause.** The status was read from the stored answer, and there was none.

**Fix.** The worker reports the status by itself.

**Test.** `test_a_large_error_to_a_repeat_leaves_its_key_lost`.
