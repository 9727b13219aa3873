# The follower of a redirect that was not stored was told to use a new key

**Found by** a model tester. A handler charged, flushed a 307 and ended its body 2 s later, and Node followed at the head. A gateway that was killed just after the redirect did the same. A client that obeyed the 422 paid twice.

**Cause.** A request that differed from the key's holder got 422 unless a stored answer showed a redirect, even while the holder had no stored answer.

**Fix.** While the holder is running or lost, or its answer has yet to come from another voter, a request that differs gets the 409 that a repeat would.

**Cost.** A key that is wrongly used again gets its 422 only once the first request has an outcome. A client that follows at the head must retry.

**Test.** `redirect_that_is_not_stored` in tests/faults/test_redirect_chains.py.
