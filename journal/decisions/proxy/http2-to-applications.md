# HTTP/2 to applications

## The problem

Over HTTP/1.1 three things could not be mended. A slow application [uses two thirds of its cap](../admission/proof-that-a-request-was-read.md) unless it bears `Expect`.
A request that crosses a close loses its key, since the one attempt to send it again [paid twice](../../../experiments/resend_after_close). And gRPC servers cannot be reached at all.

## The options

The first two rows were measured by a probe outside the gateway, with a cap of 100, demand of 140 and answers of 0.5 s.

| Option | Result |
| --- | --- |
| Many streams on a connection, each with a PING | Uses 97 to 98% of the cap, but handlers at Apache saw 148 in a second. One 9 KB cookie ended nginx's connection, with everybody's payments on it |
| One stream at a time, with a PING | Uses 98%, and handlers saw 100 at eleven servers. Chosen |
| Finding out by a trial whether a server speaks it | The preface runs the handler at five servers, and Node loses `headers.host`. So it is a setting |
| A second implementation of `Call`, the health check and the watch on abandoned requests | Not built. Each holds rules about delivery and permits that took several fixes to get right |
| A `Transport` that is written and read as HTTP/1.1 | Chosen. The PING's acknowledgement becomes a 100, and all those rules apply unchanged. Whatever is accepted can also be stored and cross a detour, which carry HTTP/1.1. The price is a second parse of each head |
| Putting a PING off for 10 ms on a busy connection, for Jetty's limit | Needs a timer. The pool takes a connection that has been unused for that long instead |

A new connection waits for the server's SETTINGS. That costs it a round trip, and in return a server of HTTP/1.1 or a frozen one is given no request, so no key is lost there.

The translation holds back the last byte of a body with a stated length until the stream ends. Otherwise a client could have a whole answer that the ledger does not.

## A refused stream may have run

We began from RFC 9113, which says that a stream closed with REFUSED_STREAM was not processed, and the probe had found no exception. HAProxy 2.6 is one.
When its server closes a reused connection without answering, it passes that on as REFUSED_STREAM, whether or not the server had read the request.

| Which refusals are believed | A payment that the server behind HAProxy reads and drops |
| --- | --- |
| All | **Ran 4 times**, and its client was told that it had not run |
| Those that come before the PING's acknowledgement | Ran once, with 502 `outcome_unknown` |

The second rule still has a gap, by reasoning: if the packet with the PING is lost, HAProxy can have the request without it. So REFUSED_STREAM is believed only for a request that fits one packet with its PING.
Little is lost by that, since servers that stop or reload use GOAWAY.

## Results

On a running mesh, on three shared cores, one run each.

| Case | HTTP/1.1 | HTTP/2 |
| --- | --- | --- |
| Keys lost of 1,000, in ten reloads of an nginx 60 ms away; plain and TLS | 11 and 12 | 0 and 0, with 33 and 32 requests sent again |
| Median use of the cap with answers of 0.5 s; nginx and Node | 66% | 97.4% and 97.2% |
| The least use in any 5 s | 60% | 96.6% and 96.4% |
| The fullest second through freezes, loss, a partition and a gateway's restart | Within the cap | Within the cap |

The figures for use under HTTP/1.1 are the earlier ones, for a silent server.

## What it costs

A shard's CPU for a small GET from `wrk` to nginx, without TLS or keys, in three alternating runs on a busy machine:

| | µs a request | Connections to nginx, for 40 clients |
| --- | --- | --- |
| HTTP/1.1 | 30.5, 29.1, 29.9 | 40 |
| HTTP/2 | 51.3, 46.2, 48.0 | About 250, since each rests until 10 ms after its last PING |

A profile puts about half of the difference in the kernel, which carries the PING and its acknowledgement, a third in nghttp2, and the rest in our code.
So the second parse is the smallest part. Framing of our own would save most of that third, and was not built.
