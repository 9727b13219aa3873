# One address made every payment late by abandoning keyed exports

**Found by** a model tester. One address asked for a file of 30 MB under new keys, and reset each connection after 0.3 s. That took 3 KB a second, and 2 to 7 of 60 payments were on time.

**Cause.** The ledger awaits the end of a keyed response, so it is read and searched without its client. Each byte still earned its usual work for free.

**Fix.** Bytes earn nothing once their client has left, so the search [takes turns](../../decisions/proxy/costly-work-takes-turns-by-source.md).

**The same kind.** A response that was searched whole before its client left is now charged afterwards. The rest of a withheld response, which is only read, takes turns too. Neither has a test of its own.

**Cost.** On a busy shard, the retry of such a request gets 409 `key_running` for longer.

**Test.** `test_keyed_exports_that_are_given_up_make_nobody_late` in tests/faults/test_costly_ranges.py.
