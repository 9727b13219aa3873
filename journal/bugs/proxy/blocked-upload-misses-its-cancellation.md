# A large cancelled upload gets later payments on its connection refused

**Found by** a model tester, after [the fix for small ones](cancelled-upload-keeps-its-turn.md). An HTTP/2 client cancelled an upload of 2 MB that its handler had yet to read. Its next payments all got 503 `out_of_turn`.
Over HTTP/1.1 such an upload lost its key when the handler then answered 503, though nothing had run.

**Cause.** While the socket to the server was full, `Call::send_more` did not look at the client.

**A failed try.** We cut an unfinished upload as soon as its client reset it. That freed the key before the server was heard. Another model tester then had a handler act on the first line and answer 202, and the retry charged twice in 4 of 4 runs. We undid the change, since a refusal is the lesser harm.

**Fix.** [A cut no longer frees a key](start-of-a-cut-upload-ran-twice.md), so a stream that is reset now ends its upload at once, and passes the turn.

**Tests.** `tests/faults/test_cancelled_uploads_over_tls.py`, with 10 MB, and `test_cancelled_large_uploads.py`.
