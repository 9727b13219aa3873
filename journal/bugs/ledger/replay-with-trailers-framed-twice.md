# A replay with trailers was framed twice

**Found by** a model tester. It carried `Transfer-Encoding: chunked` twice, which Go's client refuses, or beside `Content-Length` for HTTP/1.0.

**Cause.** The stored message's own framing field was kept when it was read.

**Fix.** It is removed on reading, which also mends the answers that are already stored.

**Cost.** None.

**Test.** `Replays.WithTrailersAreFramedOnce`.
