# A cancelled upload gets later payments on its connection refused

**Found by** a model tester. An HTTP/2 client cancelled an upload that its handler had yet to read, with `expect_continue` and TLS to the application.
Three payments that it began 2 seconds later all got 503 `out_of_turn`. They were served without that TLS, and by release 0.4.0.

**Cause.** `Call::break_off` waits up to `application_timeout_s` for the server to take [the fatal alert](alert-waits-behind-unread-body.md).
`Exchange::forward` keeps the stream's place in its connection's order meanwhile, although the upload can no longer arrive whole.

**Fix.** The stream passes its turn before that wait, if its client has left and no whole request or message has reached the server. It costs nothing.

**Test.** `tests/faults/test_cancelled_uploads_over_tls.py`.
