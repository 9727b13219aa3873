# A gateway that woke after a retention sent payments again, or replaced newer receipts

**Found by** two model testers. A gateway was paused for over 300 s. Its claims expired, and the retries ran elsewhere. It then sent its own copies, and 3 of 3 were charged twice. Where it had been answered, its old receipts replaced those of the keys' second use in 24 of 90 retries.

**Cause.** Voters expired a claim whose owner had not renewed it, so silence counted as an end.

**Fix.** [A claim ends only on proof or on an operator's word](../../decisions/ledger/silence-ends-no-claim.md). Its key cannot be used again meanwhile.

**Tests.** `Voter.KeepsASilentOwnersClaimUntilARetentionAfterItIsSettled`, `test_a_silent_gateways_keys_expire_only_after_it_is_known_to_have_stopped`.
