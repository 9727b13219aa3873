# Limits that are parts of the cap followed one gateway's own share

**Found by** a model tester. A gateway that had lent its share refused 7 of 8 uploads. An heir with 188 permits refused 232 of 1,200 requests that needed 140.

**Cause.** These limits use `limit.own`, which a loan cuts and an inheritance does not raise.

**Fix.** See [the fix and its cost](service-limits-too-high-and-too-low.md).

**Test.** `test_a_gateway_that_lends_its_share_still_takes_uploads` and `test_an_heir_can_use_its_inheritance_for_a_slow_route` in `tests/faults/test_idle_shares.py`.
