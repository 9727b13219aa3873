# A limit passed nearly twice its number in one period

**Found by** a model tester. One client got 19 requests through a limit of 10 every 20 s, within 19 s.

**Cause.** The bucket starts with the whole number, and earns that again during the period.

**Fix.** A meter counts requests in a sliding window, in 32 batches. A batch counts until a period after its last request.
A fixed window would pass twice the number around its edge, and a time for each request would take unbounded memory.

**Cost.** A client that sends steadily at over 96% of a limit can be refused. While a gateway of 0.4.0 remains, newer ones count its spending only for values that they have seen themselves.

**Test.** `test_a_limit_passes_no_more_than_its_number_in_one_period` in `tests/faults/test_limit_periods.py`, and `LimitMeter.*`.
