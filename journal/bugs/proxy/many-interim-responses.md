# A payment lost its response after 100 interim responses

**Found by** a model tester. An application sent `102 Processing` 120 times, and then 200. The client got 502 `outcome_unknown`. A response with 33 KB of headers also got 502.

**Cause.** The relay bounds the number of interim responses, and gives up the final one too.

**Fix.** Beyond the first 100, one a second is passed on and the others are dropped. The relay gives up only after `idle_timeout_s` or 100,000 of them.
The limit of 32 KiB on a response's headers stays, and the manual now states it.

**Test.** `test_a_payment_keeps_its_response_after_many_interim_ones`.
