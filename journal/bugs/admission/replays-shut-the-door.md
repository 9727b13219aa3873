# Replays shut the door of an idle origin

**Found by** a model tester. While 150 clients repeated answered payments at a cap of 100, two thirds of new shoppers were reset.

**Cause.** A request counted as demand before the ledger was asked, and was never taken off.

**Fix.** Whatever the ledger answers itself is taken off the demand. A flooder's requests stay in it, where they shut no door.

**Tests.** `test_replays_do_not_shut_the_door` in `tests/faults/test_idle_mesh.py`.
