# An upload that was wholly sent was overtaken

**Found by** a model that reviewed the promises. [An earlier fix](stream-overtakes-upload.md) ordered a body over 256 KiB only by its head, and narrowed promise 1 to match.

**Cause.** An open gRPC stream must not hold up its channel, and every long request was treated like one.

**Fix.** `StreamOrder` notes which stream is the first to begin after each one's end. That one, and all later ones, wait until the whole request is confirmed. Streams that the client overlapped with it still wait only for its head.

Holding the turn for every upload was passed over: a payment would wait behind a file of gigabytes that its client sends beside it.

**Cost.** If an application leaves a wholly sent upload unread for 1.5 s, later requests of that connection get 503 `out_of_turn`, as they do behind a short one.

**Test.** `test_an_upload_that_was_wholly_sent_arrives_whole_before_the_next_request`.
