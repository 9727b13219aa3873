# A large cancelled upload gets later payments on its connection refused

**Found by** a model tester, after [the fix for small ones](cancelled-upload-keeps-its-turn.md). An HTTP/2 client cancelled an upload of 2 MB that its handler had yet to read. Its next payments all got 503 `out_of_turn`.
Over HTTP/1.1 such an upload lost its key when the handler then answered 503, though nothing had run.

**Cause.** While the socket to the server was full, `Call::send_more` did not look at the client.

**Fix.** An unfinished upload that has no answer yet is cut as soon as its client resets it.

**Cost.** One whose end still lay unread in the gateway's socket at that reset no longer runs.

**Tests.** `tests/faults/test_cancelled_uploads_over_tls.py`, with 10 MB, and `test_cancelled_large_uploads.py`.
