# An application that read an upload steadily was taken for silent

**Found by** a model tester. With default settings, an application worked through a batch of 3 MB at 20 KB a second. After 144 s the client got 504, the last 48 KB never arrived, and the outcome was lost. Asked directly, it answered after 150 s.

**Cause.** `Call::read_head` renews its deadline only when it writes, and the socket holds megabytes. Acknowledgements do not count as progress.

**Fix.** It is not fixed yet.

**Test.** `test_an_application_that_reads_an_upload_steadily_is_not_taken_for_silent` in tests/faults/test_keyed_batches.py is expected to fail.
