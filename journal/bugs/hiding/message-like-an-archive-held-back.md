# A gRPC message that began like an archive waited for the next

**Found by** a model tester. About 1% of replies that began with the bytes `08 1d` never arrived, so a client that waited for each one hung.

**Cause.** Those bytes are a zlib header. The search for archives held its input while a decoder or a PDF's string wanted more, and knew nothing of messages.

**Fix.** When the input ends with a message, what has been decoded is searched as a whole text, and then all leaves. The decoder stays.

**Cost.** An address that a message's end divides is not found, as in plain text.

**Tests.** `test_a_message_that_begins_like_an_archive_does_not_wait_for_the_next` and `MessageEnds.*`.
