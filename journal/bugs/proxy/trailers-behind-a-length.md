# Trailers behind a stated length were dropped over HTTP/2

**Found by** a model tester. A response with `content-length` and no `Trailer` header lost its trailers. So did a request of over 256 KiB with a length.

**Cause.** The gateway carries each message as HTTP/1.1, where a length leaves no room for trailers.

**Fix.** It is not fixed yet.

**Test.** `test_messages_with_a_length_keep_their_trailers` in `tests/faults/test_http2_trailers.py` is expected to fail.
