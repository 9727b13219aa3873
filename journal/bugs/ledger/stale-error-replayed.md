# A gateway that was cut off replayed an error that had been set aside

**Found by** a model tester. A stored 502 was freed and the retry was charged. At a gateway that had missed both, repeats still got the 502.

**Cause.** Asking ended at the first voter with an answer. But an operator can take back an error, or an answer that they supplied.

**Fix.** Such an answer is asked for again, and is replayed only if a majority has been heard. Successes still need one voter.

**Cost.** The replay of an error takes a round trip to another origin, and gets 503 without a majority. Each replay's status is read in the main process.

**Test.** `test_a_gateway_that_is_cut_off_does_not_replay_an_error_that_was_set_aside`.
