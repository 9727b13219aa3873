# A limit passed nearly twice its number in one period

**Found by** a model tester. One client got 19 requests through a limit of 10 every 20 s, within 19 s.

**Cause.** The bucket starts with the whole number, and earns that again during the period.

**Fix.** It is not fixed yet.

**Test.** `test_a_limit_passes_no_more_than_its_number_in_one_period` in `tests/faults/test_limit_periods.py` is expected to fail.
