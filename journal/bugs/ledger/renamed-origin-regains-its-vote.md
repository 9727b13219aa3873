# Renaming a retired origin gave it its vote back

**Found by** a model tester. A dead origin was retired, and later renamed in `mesh.toml`. When a second origin failed, keyed requests got 503. Without the new name they were served.

**Cause.** `with_nodes_of` (`src/ledger/membership/roster.cpp`) carries a retirement over by the origin's name, and not by its gateways.

**Fix.** An origin with a new name is retired if it has a gateway of a retired origin whose name has gone.

**Test.** `test_renaming_a_retired_origin_does_not_give_it_its_vote_back` in `tests/faults/test_operators_edits.py`.
