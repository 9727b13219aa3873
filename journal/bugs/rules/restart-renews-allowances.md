# Each restart of a gateway gave every client a new allowance

**Found by** a model tester. One rolling restart of three gateways passed 40 requests at a limit of 10 a day.

**Cause.** The meters are not handed over, and gateways tell each other only of new spending.

**Fix.** It is not fixed yet.

**Test.** `test_a_daily_limit_outlasts_the_restart_of_one_gateway` in `tests/faults/test_limit_periods.py` is expected to fail.
