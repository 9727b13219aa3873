# An address passed in a PDF's Unicode string

**Found by** a model tester. A title in UTF-16, with each zero byte written as `\000`, arrived with an application's URL in it.

**Cause.** `PdfStrings` reads literal strings only within arrays, and does not undo their escapes.

**Fix.** It is not fixed yet.

**Test.** `test_an_address_does_not_pass_in_a_pdfs_unicode_string` in `tests/faults/test_unsearched_encodings.py` is expected to fail.
