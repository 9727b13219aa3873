# The recipe for lost outcomes freed charged payments whose keys it misread

**Found by** a model tester. Keys with a space, a bar, a semicolon or doubled quotes were taken for other lines of the export, and the third line
freed them: 5 of 7 and 12 of 24 ran twice, with every exit code 0.

**Cause.** The key ended at the first of five separators, and whatever the text match missed counted as not run.

**Fix.** The export is parsed as CSV, a gateway hashes its rows, and any likeness to a lost key is a doubt. See
[freeing-keys-in-bulk.md](../../decisions/ledger/freeing-keys-in-bulk.md).

**Wrong guess.** Dropping the bytes beyond ASCII was thought to make all spellings of a key alike. A decomposed `ü` keeps its `u`, as a run over
respelled files showed, so such keys are never freed for their absence.

**Cost.** Near misses are left to `resolve`, one by one.

**Test.** `test_the_recipe_reads_csv_and_frees_only_what_has_no_trace`, `test_nothing_is_freed_after_a_second_line_that_failed`, `LostKeys.*`.
