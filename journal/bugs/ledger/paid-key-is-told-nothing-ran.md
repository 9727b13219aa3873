# The retry of a charged payment was told that nothing ran

**Found by** a model tester. Of 20 paid keys that were retried just as their gateway lost the others, 14 to 17 got `key_held`, which meant "Nothing ran".

**Cause.** The gateway knew of no earlier attempt only because it had heard no voter.

**Fix.** A claim is not sent until one of its voters has been heard, so these retries get 503 `ledger_unavailable`. A claim that is already on its way when
the links fail still gets `key_held`. That now says that an earlier attempt may have run, and every 503 speaks only of "this attempt".
[The decision](../../decisions/ledger/stored-before-believed.md) says why that case cannot have a 503.

**Cost.** The first claim of an idle shard waits for a round trip to the nearest voter.

**Tests.** `test_the_retry_of_a_paid_key_is_not_told_that_nothing_ran`, `Release.IsNotNeededOfAClaimThatHeardNoVoter`.
