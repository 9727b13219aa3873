# One address made every payment late by abandoning keyed exports

**Found by** a model tester. One address asked for a file of 30 MB under new keys, and reset each connection after 0.3 s. That took 3 KB a second, and 2 to 7 of 60 payments were on time.

**Cause.** The ledger awaits the end of a keyed response, so it is read and searched without its client. Each byte still earned its usual work for free.

**Fix.** Only bytes that the client has been sent earn their work, and the first 16 KiB. The rest of the search [takes turns](../../decisions/proxy/costly-work-takes-turns-by-source.md).
So does the rest of a withheld response, which is only read.

**A failed try.** At first, bytes stopped earning once their client had left. A client that stayed and read nothing still had 8 MiB searched for free, and 600 of those got payments refused.

**Cost.** On a busy shard, long responses to one source come later, and the retry of an abandoned one gets 409 `key_running` for longer.

**Test.** `test_keyed_exports_that_are_given_up_make_nobody_late` in tests/faults/test_costly_ranges.py, and `PacedSearch.*`.
