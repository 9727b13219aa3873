# Trailers behind a stated length were dropped over HTTP/2

**Found by** a model tester. A response with `content-length` and no `Trailer` header lost its trailers. So did a request of over 256 KiB with a length.

**Cause.** The gateway carries each message as HTTP/1.1, where a length leaves no room for trailers.

**Fix.** Such trailers go beside the bytes, through `Transport::set_trailers` and `take_trailers`, also on a detour. An upload that announces trailers goes to an HTTP/1.1 server in chunks.
Chunks for every message were passed over, since masking and ranges need the stated length.

**Left.** An HTTP/1.1 peer misses unannounced trailers of a long message, because the length has left before they come.

**Test.** `test_messages_with_a_length_keep_their_trailers`.
