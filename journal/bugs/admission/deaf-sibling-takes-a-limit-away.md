# A gateway refused a whole service while its sibling could not hear

**Found by** a model tester. The sibling could send but not receive. From 3 s to 10 s into that fault, the healthy gateway refused all of 5 requests a second, with `max_rps` or `max_in_flight` at 1,000.

**Cause.** The sibling's reports kept naming the last report that it had heard. Once that is older than `kMemory`, `Division::claimed_since` gives 0.

**Fix.** Such a sibling counts as silent, so both keep to their even parts.

**Failed try.** Deciding that after 1.5 s, and not 3. With half of the reports lost, the seeded test then gave out 24 places of 20.

**Cost.** None.

**Test.** `test_a_sibling_that_hears_nothing_takes_no_limit_away`.
