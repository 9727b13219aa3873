# A ZIP of p7zip that was encrypted or used Deflate64 passed unsearched

**Found by** a model tester. Both files arrived whole. With one byte of their header cleared, both were withheld.

**Cause.** p7zip names Unix in the upper byte of "version needed". `read_zip_entry` reads both bytes as the version, and takes the entry for chance.

**Fix.** It is not fixed yet.

**Test.** `test_a_zip_of_p7zip_that_cannot_be_searched_is_withheld` in `tests/faults/test_unsearched_encodings.py` is expected to fail. It writes that header itself.
