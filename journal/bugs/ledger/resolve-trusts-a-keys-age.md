# A resolved key ran again after a voter's absence

**Found by** a model tester. A key was lost, and its host moved to another service. A voter was then off for 150 s, across a change of leader. After `ledger resolve done`, a retry ran again one retention after the move.

**Cause.** `resolve` [marked an ended use](scope-expires-before-its-keys.md) only if the key was older than that use's end. A voter leaves an unconfirmed absence out of a key's age, which is safe for expiry but not here. Copies of the key inherit that age.

**Fix.** `resolve` marks every ended use, with one exception: the key seems younger, and the request also holds it in a present scope that the use lacks. A retry finds it there without that use.
The exception is what lets [an edit's `former_` lines go](marks-renew-each-other.md).

**Cost.** An id does not tell its scope, so resolving any key by its id keeps all ended uses for another retention, and with them the need for their `former_` lines. Resolving by name does that for the ended uses that share the key's scope. `not-run` marks nothing.

**Test.** `a_voters_absence` in tests/faults/test_kept_uses.py.
