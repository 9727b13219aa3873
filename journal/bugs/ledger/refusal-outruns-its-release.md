# A refusal used up its key, and a new key got a conflict

**Found by** a model tester, and earlier as unexplained conflicts in the lab. When an origin was cut off, up to 28 keys that had just got 503 `over_cap`
got 409 elsewhere, and ended as lost. After pauses of 1.2 s, 41 to 76 first attempts got 409 `key_held` with no link cut.

**Cause.** The answer left while the release was only queued. Whether it would arrive was guessed from pings, which are a second late in a partition and
stale after a pause. Declining responses, early claims and claims in former scopes were not checked at all.

**Fix.** Such answers [wait for the stored release](../../decisions/ledger/stored-before-believed.md). A declined attempt also goes back on the list of unsent ones.

**Cost.** A refusal after a claim, and a declining response, take one more round trip to the nearest other origin. If the voters stall, they take up to 2 s more.

**Tests.** `test_unused_keys.py`, `Release.*`.
