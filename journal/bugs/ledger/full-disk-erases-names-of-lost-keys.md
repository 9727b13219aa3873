# A full disk erased the names of lost keys

**Found by** a model tester. Another program nearly filled a lone gateway's disk for some seconds. From then on, `ledger lost` showed `?` for the time, service, key and account of one of two lost outcomes, so the operator could not look it up.

**Cause.** An open attempt's note is a blob, like a response, and `BlobFiles::evict` deletes whole files of them. `Book::rewrite_open_keys` saves a note only while there is room.

**Fix.** It is not fixed yet.

**Test.** `test_the_list_still_names_lost_keys_after_a_disk_was_full` in `tests/faults/test_resolving_under_faults.py`.
