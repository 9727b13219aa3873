# An application's "in progress" became a payment's answer

**Found by** a model tester. A repeat met the first attempt still running, and its 409 was replayed for good, for 5 of 5 keys.

**Cause.** A repeat's answer was stored like a first attempt's.

**Fix.** A 409 released the repeat, and a 5xx leaves it lost. The first attempt stays lost either way. [A 409 now counts among the repeats](repeats-that-get-409-are-not-counted.md).

**Cost.** A 409 that is the application's last word is asked for anew by each retry.

**Test.** `test_a_repeat_that_is_told_to_wait_or_meets_a_failure_leaves_the_key_lost`.
