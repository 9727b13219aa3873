# Retiring one of two controllers ended the store

**Found by** a model tester. A lone controller was moved to another machine by the manual, and no write was acknowledged again.

**Cause.** The reload shut out the retired controller, whose vote was needed to remove its member.

**Fix.** [Epochs](../../decisions/store/store-epochs.md): the one that remains is a majority, and starts a new one.

**Cost.** Writes stopped for 14 s.

**Test.** `test_a_lone_controller_moves_to_another_machine`.
