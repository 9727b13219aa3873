# A version fell when the store was lost a third time in minutes

**Found by** a model tester, in random recoveries.

**Cause.** Each skip added a million to a number that already counted milliseconds, so numbers ran ahead of the clock. A later store that heard no node went by the clock alone.

**Fix.** A skip goes to the store's starting time plus a million, unless a known number is past that. Two skips within one store still run 17 minutes ahead.

**Cost.** None.

**Test.** `test_a_version_does_not_fall_when_the_store_is_lost_again_soon` in `tests/faults/test_rule_holds.py`. It needs an old disk, because an empty store skips before it has heard any node.
