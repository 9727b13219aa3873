# A gateway that was cut off chose its scopes from an old record

**Found by** a model tester. A name moved while one gateway was cut off. Retries that waited there ran again as the partition healed.

**Cause.** A request's scopes were chosen once, and the new record arrived only with its votes.

**Fix.** If the record has changed by the time that a claim wins, the request is tried in the scopes that it lacks before it is passed on. Refusing it would have been simpler, but would fail requests at every reload.

**Cost.** Each keyed request is copied once.

**Tests.** `test_a_gateway_that_was_cut_off_while_a_name_moved_runs_no_payment_again`.
