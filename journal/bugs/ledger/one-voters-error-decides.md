# One voter's stale error decided a key

**Found by** a model tester. A key's stored error was freed and the retry paid while a voter was down. As it returned, 89 of 347 retries got 422, and `resolve`
replaced the stored success. A gateway that had just been cut off also confirmed an answer that only its own voter had.

**Cause.** A poll ended at the first voter with an answer. Only a replay then went on to ask a majority.

**Fix.** The operator's look-ups wait for a majority. So does every verdict that rests on an error or a supplied answer, and every mismatch that does not rest on a stored success.

**Cost.** Such answers take another round trip, and become 503 without a majority.

**Tests.** `test_a_returning_voter_does_not_tell_a_paid_request_to_use_a_new_key`, `test_resolve_does_not_replace_a_success_that_a_returning_voter_has_yet_to_copy`,
`test_a_supplied_answer_outlives_the_gateway_that_took_the_command`.
