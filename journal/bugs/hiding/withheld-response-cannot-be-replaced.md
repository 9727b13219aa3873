# No answer could be supplied for a withheld response

**Found by** a model tester, before any release had it. `resolve done --answer` was refused, so retries got 409 until the origin's address was shown. For a 7z file they always did.

**Cause.** Withheld responses are now stored, and a stored success cannot be changed.

**Fix.** A supplied answer may replace one that was withheld. `not-run` is still refused.

**Cost.** None.

**Tests.** `test_an_answer_can_be_supplied_for_a_response_that_was_withheld`.
