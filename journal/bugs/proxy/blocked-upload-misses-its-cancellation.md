# A large cancelled upload gets later payments on its connection refused

**Found by** a model tester, after [the fix for small ones](cancelled-upload-keeps-its-turn.md). An HTTP/2 client cancelled an upload of 2 MB that its handler had yet to read. Its next payments all got 503 `out_of_turn`.

**Cause.** While the socket to the server was full, `Call::send_more` did not look at the client.

**Fix.** An unfinished upload that holds its connection's turn is cut as soon as its client has left. It costs nothing, since the next read would have cut it too.

**Test.** `tests/faults/test_cancelled_uploads_over_tls.py`, with 10 MB.
