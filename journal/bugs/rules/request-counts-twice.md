# One request could count several times against a limit

**Found by** a model that read the code.

**Cause.** A gateway asks for a new verdict if a detour falls silent, or an HTTP/2 server turns the request away unread. The rules took each question for a new request.

**Fix.** The exchange says that it has asked before. To skip every request that had waited was a wrong guess: those held through a restart have waited too, and would have passed every rule.

**Test.** `test_a_request_that_is_sent_again_counts_once` in `tests/faults/test_limit_periods.py`.
