# A retry of an applied write could get 429

**Found by** a model tester, by reading. The length of the queue was checked before the `id`, so the caller heard that nothing had changed.

**Fix.** A full queue still recognises a retry.

**Test.** `RolloutTest.ARetryIsRecognisedAlthoughTooManyWritesWait`.
