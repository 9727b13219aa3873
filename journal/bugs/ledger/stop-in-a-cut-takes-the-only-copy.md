# A gateway that was stopped during a short cut left with the only copy of its responses

**Found by** a model tester. It answered 20 payments while it was cut off, and exited 4.7 s after a SIGTERM. All 20 retries got `key_outcome_lost`.

**Cause.** It waited until any voter had each outcome, and its own was one.

**Fix.** At a stop, its own voter does not count for an outcome whose key has other voters.

**Cost.** Such a stop takes up to 60 s longer. A cut that outlasts that still keeps the responses on its disk until it returns.

**Test.** `Owner.ThatStopsDoesNotLeaveAnOutcomeToItsOwnVoter`.
