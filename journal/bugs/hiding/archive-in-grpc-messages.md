# An archive passed in a stream of gRPC messages

**Found by** a model tester.

**How it showed.** Files of bzip2 and xz in messages of 64 KiB arrived with an address.

**Cause.** The decoder broke on the next message's framing, and a broken entry is taken for chance.

**Fix.** `StreamedFile` joins the field that carries the file, and searches that too. Withholding every broken archive would have lost clean downloads, and stripping only the five bytes would have left the tags. Such archives are now decoded twice, and their messages wait until they are whole. Every message costs a copy of up to about 16 KiB and a second look for magics.

**Tests.** In `tests/faults/test_unsearched_encodings.py`, `streamed_in_grpc_messages`; and `Archives.AreFollowedThroughTheMessagesOfAStream`.
