# An archive that was streamed in gRPC messages carried an address out

**Found by** a model tester. A report that named its server's address was sent in messages of 64 KiB. All 10 bzip2 and xz files arrived whole. Sent as one message, each was withheld.

**Cause.** The search for archives reads the stream with each message's prefix still in it. The decoder breaks there, and a broken entry is taken for chance.

**Fix.** It is not fixed yet.

**Test.** `test_an_archive_that_is_streamed_in_grpc_messages_shows_no_address` in `tests/faults/test_unsearched_encodings.py` is expected to fail.
