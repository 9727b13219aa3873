# A full disk erased the names of lost keys

**Found by** a model tester. After a lone gateway's disk had been nearly full, `ledger lost` showed `?` for a key's time, service, key and account.

**Cause.** The note that names an open attempt is a blob, and went with the responses in its file.

**Fix.** The book reads the notes of open keys before their file is deleted, and writes them again, even from the first half of the reserve.

**Cost.** Up to 100,000 notes are held in memory meanwhile. A note is still lost at a voter that restarts before it is written again, or whose disk filled while it was down.

**Test.** `test_the_list_still_names_lost_keys_after_a_disk_was_full`.
