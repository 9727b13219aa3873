# An old roster passed the check of a replaced store

**Found by** a model tester of [that check](replaced-store-seats-stale-voters.md). With the one current gateway down, every retry ran again in two cases. The only controller returned on a snapshot. Or the store was founded again, and one gateway had a blank or old disk.

**Cause.** A snapshot has the same epoch, so nothing was checked. And a blank gateway takes the ledger's id from any roster, so it counted as one that knew them all.

**Fix.** Each voter tells the controllers and sites the last term that it knows of, with its reach. A leader whose roster is older than one of those opens no term. The count of seats stays, for a mesh whose sites have missed that term too.

**Cost.** One more message to each keeper at a change of voters.

**Left.** Both cases, if no site that heard of the term is up or has its disk.

**Tests.** `tests/faults/test_missed_terms.py`.
