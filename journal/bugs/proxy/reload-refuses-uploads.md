# A reload of nginx got uploads refused over HTTP/2

**Found by** a model tester. With `application_http2`, a request of 270,000 bytes that crossed the GOAWAY of a reload got 503 `no_application`, although nginx was serving. One of 250,000 bytes was served. The key stayed unused, and the client's retry ran.

**Cause.** `Exchange::take_back` refuses every long request that its server has turned away, since the gateway has not kept what follows the first 256 KiB. By the code, a gRPC stream is refused in the same way.

**Fix.** All but the first 256 KiB, which the gateway keeps, waits until the server has confirmed the head. No refusal is believed after that, so a refused upload or stream can always be sent again.

**Cost.** One more PING for an upload from an HTTP/1.1 client.

**Test.** `tests/faults/test_uploads_in_reloads.py`.
