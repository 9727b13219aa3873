# Renaming a neighbour lifted its pin

**Found by** a model tester. A link was pinned to `withdraw`. Its neighbour got a new name in `mesh.toml`, with the same address. `init` and the reloads succeeded, and the link was announced again.

**Cause.** A pin is kept under `SITE/NEIGHBOUR`, and `read_overrides` (`src/steering/state.cpp`) sets one with an unknown name aside.

**Fix.** The leader stores the addresses of each site and link, and moves pins, drains and the plan to the name that has those addresses now (`steering/renames.hpp`). A site that reloads before the leader obeys the orders for the old name meanwhile.

**Failed try.** The site at first copied the old name's action once. An existing test showed that an undrain then missed the link.

**Cost.** An edit that changes both the name and all addresses is a new neighbour. So is a rename before a leader of this release has stored the addresses once.

**Test.** `test_renaming_a_neighbour_does_not_lift_its_pin` in `tests/faults/test_operators_edits.py`, and `new_names` in `tests/faults/test_last_routes.py`.
