# A running payment was called lost beside a claim that never won

**Found by** a model tester. A gateway lost power with a claim that only its own voter had. The retry began to run elsewhere. Once the first gateway was back, a further retry got `key_outcome_lost`.

**Cause.** The verdict asked only whether the highest claim's owner lived.

**Fix.** Among claims, one whose owner lives decides.

**Test.** `Attempts.ARunningClaimIsNotCalledLostBesideADeadOwners`.
