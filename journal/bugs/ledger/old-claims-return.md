# A voter that returned after a retention brought finished payments back as lost

**Found by** a model tester. An origin died with claims open, and came back when their outcomes had expired at the others. All 10 keys were listed as lost or running.

**Cause.** Keys age by each voter's running time, so its claims were still young. It stamped them anew, and they spread.

**Fix.** The leading controller counts how long the ledger runs without a node, and says so in the roster that seats it again. The voter takes its open claims from before to be
at least that old. A claim is older than its outcome, so it goes first. Nothing goes early, since the others have run for that long.

**Not taken.** Moving the voter's whole clock: keys that it took just before would go early. Releasing a claim that a complete voter does not know: it may
have won in the present term without that voter.

**Cost.** A change of leading controller starts the count again, and such claims can then still return for the difference.

**Tests.** `test_a_voter_that_returns_late_brings_no_old_claims_back`, `Voter.ItsOpenClaimsHaveAgedWhileTheLedgerRanWithoutIt`.
