# An old roster passed the check of a replaced store

**Found by** a model tester of [that check](replaced-store-seats-stale-voters.md). With the one current gateway down, every retry ran again in two cases. The only controller returned on a snapshot. Or the store was founded again, and one gateway had a blank or old disk.

**Cause.** A snapshot has the same epoch, so nothing was checked. And a blank gateway takes the ledger's id from any roster, so it counted as one that knew them all.

**Fix.** Each voter tells the controllers and sites the last term that it knows of, with its reach. A leader whose roster is older than one of those opens no term. The count of seats stays, for a mesh whose sites have missed that term too.

**Cost.** One more message to each keeper at a change of voters.

**A second fix.** Both cases remained if no site that had heard of the term was up, or had its disk. The count of seats now also runs after any start of the store, while some site is unheard or has lost its file since the last check.
A gateway that has rebooted then cannot tell either, if it was blank, another gateway is down, or the store was replaced. The check ends once every range takes keys, and the roster records that. Keepers now store a new term at once.

**Its cost.** After a power cut of the controllers, keyed requests [can get 503](rebooted-controller-beside-an-absent-site.md) while both a gateway and a site stay away. The return of either ends that, as does `ledger force-change`. Each start of the store, and each new site, makes one more roster.

[What is left](../../decisions/ledger/double-charges-without-a-fix.md) needs most voters and the sites to go back together.

**Tests.** `tests/faults/test_missed_terms.py`.
