# Renaming a neighbour lifted its pin

**Found by** a model tester. A link was pinned to `withdraw`. Its neighbour got a new name in `mesh.toml`, with the same address. `init` and the reloads succeeded, and the link was announced again.

**Cause.** A pin is kept under `SITE/NEIGHBOUR`, and `read_overrides` (`src/steering/state.cpp`) sets one with an unknown name aside.

**Fix.** It is not fixed yet.

**Test.** `test_renaming_a_neighbour_does_not_lift_its_pin` in `tests/faults/test_operators_edits.py`.
