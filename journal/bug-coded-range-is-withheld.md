# A compressed download cannot be resumed (open)

**Found by** a model tester. A range from the middle of a stored gzip file gets 502, although the file is clean. Release 0.2.0 passed it unsearched.

**Cause.** Such a range cannot be decoded, and what cannot be searched is withheld. To pass it would let anyone read a coded body unsearched.

**A way out.** Ask the application for the whole body, search it, and cut the range at the gateway. Until then, serve such files uncoded.

**Test.** Expected to fail, in tests/faults/test_hidden_addresses.py: `a_clean_compressed_download_can_be_resumed`.
