# The retry of a redirected payment was told that its response was not kept

**Found by** a model tester. After a quarter second of loss between two gateways, 8 of 8 retries got the final 409 `key_answer_withheld`, though the 307 was stored.

**Cause.** A follower renews a redirect with a copy that has no response. One voter showed that copy, and the others' earlier votes showed the original as a claim.

**Fix.** While the original shows as a claim, the owner asks again, and after 0.75 s answers `key_running`. A copy decides nothing without a majority.

**Test.** `Attempts.TheCopyOfARedirectIsNoVerdictWhileItsOriginalRuns`.
