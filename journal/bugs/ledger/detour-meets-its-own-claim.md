# A detoured request was told that its key was running

**Found by** CI. `a_new_key_gets_no_conflict_after_a_short_pause` failed once: a key that was sent only once got 409 `key_running`.

**Cause,** inferred from the code. A gateway releases its claim as the request leaves on a detour. If that gateway or the voters then pause, the host finds the claim and cannot reach its owner.

**Fix.** The home knows that the claim was its own, and answers 503 `ledger_unavailable` instead. Waiting for the release was not tried, since it would add a round trip to such detours.

**Cost.** A duplicate that wins the key in that moment makes the other request get 503, and not 409. Both say to retry.

**Test.** That one, which shows the race only rarely.
