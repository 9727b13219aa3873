# A wholly new set of nodes ran every key again

**Found by** reading. With all gateways and controllers replaced, no node had a roster, so a new ledger began and took every retry for new.

**Fix.** Sites keep [each gateway's reach](lone-gateway-on-a-snapshot.md), which names its ledger. A controller that hears of another ledger that took keys
within a retention marks every range as lost, and notes that ledger in the roster so that it does so once.

**Not taken.** Having sites hand on the old roster: the new ledger may have begun by then, and the versions of two ledgers do not compare. Having each voter react
by itself: they would hear one after another, and each would be refilled by the rest.

**Cost.** Such a mesh refuses keyed requests for a retention, or until `ledger force-change`. The age of a reach goes by wall clocks. With new sites too, no node is left that knows, and the [forced founding](../../decisions/ledger/founding.md) says so instead.

**Test.** `test_a_wholly_new_set_of_nodes_runs_no_key_twice`.
