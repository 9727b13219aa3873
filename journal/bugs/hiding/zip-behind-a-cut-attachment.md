# A cut attachment kept the next entries of a ZIP from being searched

**Found by** a model tester. A valid ZIP held the first 70,000 bytes of a gzip file, and then a text with an address. All 20 such files arrived whole.

**Cause.** The inner decoder reads past its entry's end, and swallows the headers behind it.

**Fix.** It is not fixed yet.

**Test.** `test_an_address_does_not_pass_in_a_zip_behind_an_attachment_that_was_cut_short` in `tests/faults/test_unsearched_encodings.py` is expected to fail.
