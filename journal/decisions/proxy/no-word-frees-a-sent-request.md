# No word of a server frees a request that was sent

## The problem

The gateway believed three things that let a payment run twice: a GOAWAY, a `REFUSED_STREAM`, and that a handler does nothing with the start of a body.
See [the queued GOAWAY](../../bugs/proxy/goaway-was-believed.md) and [the cut upload](../../bugs/proxy/start-of-a-cut-upload-ran-twice.md).

## The rule

A request is sent again, or its key freed, only if the gateway itself knows that its head never left, or if the application declines it in a response.

## The options for HTTP/2

| Option | Result |
| --- | --- |
| Believe GOAWAY unless a PING behind the request was acknowledged | The old rule. A model tester had 4 of 78 payments run twice |
| A PING before the request too | Not built. It rests on the order in which nghttp2 writes frames, and Node 18 runs requests after it has closed |
| The head first, and the body once that is confirmed | Not built. A handler that needs only the URL runs at the head |
| Never send again, and nothing else | Safe. It would lose every request that crosses a close, which was about 33 of 1,000 [in the test below](http2-to-applications.md) |
| Never send again, and send the 9-byte header of the HEADERS frame a round trip ahead | Chosen, for keyed requests |

No server can act on those nine bytes, so the proof holds for all of them. If a GOAWAY or a close comes during the wait, the rest never leaves, and the request takes another connection.
nginx counts a stream from its frame's header on, and so serves it through a later reload. This is what the first byte does over HTTP/1.1.

## What it costs

1,000 keyed payments at 100 a second, through ten reloads of a server that is 60 ms away, on a crowded machine:

| Server | Outcomes lost before | Now |
| --- | --- | --- |
| nginx, plain and with TLS | 0 and 0 | 0 and 0, in one run each |
| Node 20, with `session.close()` | 0 | 40 and 44, in two runs |

Node closes at once unless JavaScript has seen a whole head. Go, grpcio and Jetty were not measured.
The loss grows with the round trip, since only requests that are on their way are hit.

- A keyed request waits 1.25 round trips and 1 ms, and takes one more write.
- A request without a key that crosses a close gets 502, as it does over HTTP/1.1.
- A head that is over the server's announced limit gets 431 without being sent, though the server might have taken it.

## The options for uploads

Spooling a keyed body whole before the claim would let the retry of a cut upload run. It was not built: it needs a disk budget that a stranger can fill, and ends every exchange in which both directions flow.
So a cut upload is a lost outcome, which an operator must resolve. The bytes that were held back from the end of a keyed body had no other purpose, and are gone.
