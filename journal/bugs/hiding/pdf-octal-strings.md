# An address passed in a PDF's octal escapes

**Found by** a model tester.

**How it showed.** A title in UTF-16, written with escapes, arrived unchanged.

**Cause.** Literal strings were read only in arrays, and with their escapes left in.

**Fix.** Every literal string is decoded. One that the plain search can read is still masked, and any other is withheld.

**Tests.** In `tests/faults/test_unsearched_encodings.py`, `pdfs_unicode_string`.
