# An old list freed a later attempt

**Found by** a model tester. A key was freed, and its retry was charged and lost. Running the last line again freed that too.

**Cause.** An id named the key.

**Fix.** An id also has a digest of the key's open attempts and their states. A file of keys frees no request that is newer than the file.

**Cost.** Ids are 17 characters longer.

**Test.** `test_an_old_list_does_not_free_a_later_attempt`.
