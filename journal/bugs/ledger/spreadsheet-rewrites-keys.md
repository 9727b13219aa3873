# Keys that a spreadsheet had rewritten were freed

**Found by** a model tester. An export had 19-digit keys rounded to 15, `7-2031` as `Jul-31`, `-Xq3ab` as `#NAME?`, and long keys cut with an ellipsis. All
were charged, and all were freed.

**Cause.** The search for near misses knew only exponents, and cuts at the end of a cell.

**Fix.** Rounded numbers, a formula's error and an ellipsis count as traces. A date or a fraction leaves none, so a key of such a form is never freed
for its absence.

**Cost.** Keys such as `12-3` are left to `resolve`, or to lines picked from the list.

**Test.** `test_a_key_that_a_spreadsheet_has_rewritten_stays_lost`.
