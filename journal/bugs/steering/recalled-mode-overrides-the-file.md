# A recalled mode overrides mesh.toml

**Found by** a model tester of [the fix for lost modes](mode-lost-with-a-forced-store.md), which caused it. A plan had once been imported, and nobody had run `steering mode`. The store was lost and restored. A reload with `mode = "frozen"` then succeeded, but steering stayed in `auto`.

**Cause.** Orders carry the mode in force, even if it is the file's. `Leader::recall_mode` sets it as an operator's command, which outranks the file.

**Fix.** Orders say whether a command set the mode, and only such a mode is recalled.

**Test.** `test_the_file_sets_the_steering_mode` in `tests/faults/test_recalled_state.py`.
