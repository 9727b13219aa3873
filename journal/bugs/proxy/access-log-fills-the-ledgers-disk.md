# One client filled the ledger's disk through the access log

**Found by** a model tester. 6,000 refused requests logged 1 GiB in 6 s. New payments got 503, and a stored response was deleted.

**Cause.** The method and the path were not cut, and escapes made them six times as long. Nothing stopped the log before the disk was full.

**Fix.** Both are cut like the other fields. The log leaves free as much as its own size, beyond the room in which the ledger deletes responses.
To stop just at that room would have left the ledger nothing to grow into.

**Cost.** A flood can still stop the log until it is rotated, and `trace` then misses those requests. One file takes at most half of a disk, even of its own.

**Test.** `test_refused_requests_do_not_fill_the_ledgers_disk_through_the_access_log` in tests/faults/test_costly_requests.py.
