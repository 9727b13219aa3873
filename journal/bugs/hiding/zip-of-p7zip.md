# An encrypted ZIP of p7zip passed

**Found by** a model tester.

**How it showed.** It arrived unsearched, as did one with Deflate64.

**Cause.** Both bytes of "version needed" were read as the version.

**Fix.** Only the lower byte is read.

**Tests.** In `tests/faults/test_unsearched_encodings.py`, `zip_of_p7zip`.
