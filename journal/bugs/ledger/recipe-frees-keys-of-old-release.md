# The recipe freed charged payments that were lost under 0.1.0

**Found by** a model tester. Such keys are listed by id alone. The export could not name them, and 5 of 5 ran twice.

**Cause.** Rows were compared with the text in a claim's note, and these have none.

**Fix.** While any lost key lacks a note, a gateway hashes every row. A key without a note is never freed in bulk.

**Cost.** Those that did not run need `resolve KEY not-run`.

**Test.** `LostKeys.OneWithoutANoteIsFoundInALongExport`.
