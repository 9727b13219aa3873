# Java 17 fails its open requests when a gateway drains

**Open. Found by** the developers, with real clients. In three drains it lost 3 requests. None runs twice, and a retry with the key is safe.

**Cause.** Java 17's client fails every open stream at any GOAWAY, even one that promises to serve them. The gateway waits until no stream is open, but a request can cross the GOAWAY.

**Tries.** A small server asked four Java payers to leave in three ways, for 17 s each:

| The signal | Times sent | Failed requests |
| --- | --- | --- |
| GOAWAY right behind the last response, as the gateway sends it | 33 | 0 of 261 |
| GOAWAY after 20 ms without a stream | 31 | 0 of 233 |
| A limit of no streams, so that none can cross a later GOAWAY | 1 | Every later one, with "too many concurrent streams" |

So a longer pause has nothing to cure, and the limit makes Java fail requests without opening another connection. Neither was built.
Only a GOAWAY or a close is left, and the client can begin a request while either is on its way. `seawall restart` sends neither.

**Test.** `leave_a_draining_gateway` in tests/faults/test_http2.py, which is expected to fail.
