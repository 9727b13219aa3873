# An old store overwrites the saved plan while half of the sites are down

**Found by** a model tester of [the fix for lost modes](mode-lost-with-a-forced-store.md). The controller returned on a snapshot, with one of two sites down. Steering went from `frozen` to `auto`, and `steering export` overwrote the good plan, although the leader had logged that the store had lost commands.

**Cause.** `Leader::recall_mode` needs more than half of the sites both to take the mode and to hold exports back.

**Fix.** One site's word holds exports back. The mode still takes most sites, or an import of the saved plan.

**Test.** `test_an_old_store_spares_the_saved_plan` in `tests/faults/test_recalled_state.py`.
