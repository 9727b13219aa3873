# An upload that the application reads steadily gets 504

**Found by** a model tester. An application worked through keyed batches of 0.7 to 2 MB at 8 KB a second. With the default settings each got 504, and its retry got `key_outcome_lost`. With `application_timeout_s = 3` and 200 KB a second, the application read 820,000 of 1,000,000 bytes before it was reset, at home and on a detour. A second model tester's batch of 3 MB, read at 20 KB a second, lost its last 48 KB after 144 s.

**Cause.** `Call::read_head` renews its deadline only when the gateway writes. About a megabyte then lies in the sockets, and its draining counts as silence. `Call::finish_upload` already watches the unacknowledged bytes for this reason.

**Fix.** `Call::upload` counts a fall in the unacknowledged bytes as progress, for every wait of a call. It looks four times a second, from 250 ms after the last write until none are left. A detour's home cannot see that progress, so once it has heard its host it leaves the timeout to that, as it already did within a response. A host that is lost breaks the pipe. Progress reports in the pipe were rejected, since a home of 0.4.0 takes a 100 for a confirmation and passes a 102 to its client. What the server has already taken into its own buffers stays invisible.

**Test.** `test_an_upload_that_the_application_reads_steadily_does_not_time_out` in `tests/faults/test_slowly_read_uploads.py`, at home and on a detour.
