# The retry of a paid request was told to use a new key

**Superseded in part:** [a request behind a redirect now gets 409 where this says 422](chain-advises-a-new-key.md).

**Found by** a model tester. A payment followed a 307. Once that answer had expired or was damaged, the payment's retry got 422 `key_mismatch`, whose advice charges twice. Release 0.2.0 gives the answer or 409.

**Cause.** Only the stored answer said that the first request had been redirected.

**Fix.** A request that differs from one with no readable answer is looked for under the derived key, and goes on there if that is in use.

**Cost.** One more round trip for such a 422.

**Left.** The first follower of a redirect whose answer was never stored, as one of over 1 MiB is not, still gets 422. It has not run.

**Test.** `test_a_payment_is_found_when_the_answer_of_its_redirect_is_gone`.
