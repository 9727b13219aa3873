# An upload that the application reads steadily gets 504

**Found by** a model tester. An application worked through keyed batches of 0.7 to 2 MB at 8 KB a second. With the default settings each got 504, and its retry got `key_outcome_lost`. With `application_timeout_s = 3` and 200 KB a second, the application read 820,000 of 1,000,000 bytes before it was reset, at home and on a detour.

**Cause.** `Call::read_head` renews its deadline only when the gateway writes. About a megabyte then lies in the sockets, and its draining counts as silence. `Call::finish_upload` already watches the unacknowledged bytes for this reason.

**Fix.** It is not fixed yet.

**Test.** `test_an_upload_that_the_application_reads_steadily_does_not_time_out` in `tests/faults/test_slowly_read_uploads.py`.
