# A detoured request was told that its key was running

**Found by** CI. `a_new_key_gets_no_conflict_after_a_short_pause` failed once: a key that was sent only once got 409 `key_running`.

**Cause,** inferred from the code. A gateway releases its claim as the request leaves on a detour. If that gateway or the voters then pause, the host finds the claim and cannot reach its owner.

**A wrong fix.** The home first answered 503 `ledger_unavailable` instead. A model tester saw, by reading, that this refusal does not stop the requests behind it. If a real duplicate had won the key, they could overtake it.

**Fix.** The request comes home, waits for its release, and claims the key again there. Only a real duplicate then gives `key_running`. Waiting for the release before every such detour was not tried, since it would add a round trip. A request with a long body cannot come home, and can still get the 409.

**Cost.** One more claim for such a request. It was not measured.

**Test.** None fails reliably without the fix. That test, four times as long, did not show the race in about 10,000 requests. Four tries to stage the duplicate with real shards and `max_in_flight = 1` failed: the charge never left home.
