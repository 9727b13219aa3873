# An operator's own proxy sent a payment twice

**Found by** a model tester. A server charged and hung up, and Caddy or Varnish sent the keyed POST again, since it had no body. nginx did so with a PUT.

**Cause.** Those are the proxies' own retries, of which the manual said nothing. In one form the gateway caused them, by giving an empty chunked body `Content-Length: 0`.

**Fix.** An empty body keeps its chunks, unless its method is safe. Other whole bodies still get a length, which more servers understand. `examples/proxies` has settings that stop each proxy's retries.

**A wrong first fix** also gave chunks to the empty POST of an HTTP/2 client, which had sent none, and a server answered 411. That now keeps its open end only toward an HTTP/2 application, where grpc-go and grpc-java need it for a stream without messages.

**Not done.** Sending every empty keyed body as chunks would break servers that take none. No gateway can stop a later proxy's retries.

**Tests.** `AnEmptyBodyKeepsItsChunks`, and `tests/faults/test_own_proxies.py`, which runs the examples.
