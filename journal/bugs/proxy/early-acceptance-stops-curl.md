# curl stops sending an upload that the application accepts early

**Found by** a model tester. A Node server answered 202 at once and read the body afterwards. curl printed the 202 and exited with 0, but the server got 327,680 of 3,000,000 bytes. Connected directly, it got them all.

**Cause.** `H1Reply::settle_connection` adds `Connection: close` to any response that begins before the request is whole, although the application keeps its connection and the gateway goes on reading. curl stops sending once it has read a response with that header. This needs a body over 256 KiB and HTTP/1.1.

**Fix.** A success that begins before the request is whole never has that header. If the request is still not whole when the exchange ends, the gateway closes the connection and discards the rest. So a connection that must end, as in a drain, ends after such a response without notice.

**Test.** `tests/faults/test_accepted_uploads.py`. Its second test guards against taking the rest of a body for requests.
