# An address passed in base64 or UTF-16 within base64

**Found by** a model tester. A signed cookie in the form of Rails reached its client unchanged, as did a CSV in UTF-16 within base64.

**Cause.** `add_base64_edits` and `add_wide_edits` give the decoded bytes only to the plain search.

**Fix.** It is not fixed yet.

**Test.** `test_an_address_does_not_pass_in_base64_within_base64` and `test_an_address_does_not_pass_in_utf16_within_base64` in `tests/faults/test_unsearched_encodings.py` are expected to fail.
