# Lost outcomes lost their names when a voter was paused

**Found by** a model tester. After a pause longer than `answer_retention_s`, `ledger lost` showed `?` for the service, key and account of all ten keys.

**Cause.** A note is a blob, and expires with the responses unless it is written again in time. It was rescued only from eviction, and no other voter's copy replaced one that had gone.

**Fix.** Notes are rescued before blobs expire too. A voter takes a copy's note if its own has gone.

**Tests.** `BookTest.ALostKeyKeepsItsNoteThroughAPauseThatOutlastsTheAnswers`, `BookTest.TakesACopysNoteIfItsOwnHasGone`.
