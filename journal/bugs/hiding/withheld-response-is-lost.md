# A payment whose response was withheld lost its outcome

**Found by** a model tester. A token that named an origin's address got the payment 502, and its retries 409 `key_outcome_lost`. An operator could then resolve it as not run.

**Cause.** The relay stored only what it had masked, and gave up at the first thing that it could not.

**Fix.** It reads such an answer to its end, and stores it as it came. Every replay is searched anyway, so retries get `key_answer_withheld` until the address may be shown.
Another gateway may hide fewer addresses, so those of the first are stored with the answer. It is in a field of its own, which 0.4.0 does not replay.

**Cost.** The head and body of each keyed response are copied once more. The 502 waits for the end of the body.

**Tests.** `test_a_withheld_response_is_replayed_once_its_address_may_be_shown`, `test_a_signed_token_that_names_an_address_is_withheld_and_its_payment_runs_once`.
