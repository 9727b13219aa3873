# HTTP/2 from clients

**Problem.** Browsers fell back to HTTP/1.1, and gRPC could only be passed through, without the ledger or hiding. HTTP/2 threatened three things: the order of a connection's requests,
an idle connection's memory, and a restart that keeps connections.

Each stream runs the same `Exchange` as a request of HTTP/1.1, on a fiber of its own. Its DATA is a `Transport`, so patience, giving way and the count of a source's buffers needed no second version.

## An idle connection

| Design | Memory | CPU, against HTTP/1.1 | |
| --- | --- | --- | --- |
| Keep nghttp2's session | 32.3 KB | 1.12 (1.01 to 1.19) | 42 GB for 1.3 million connections, and it cannot cross a restart |
| **Free it when no stream is open, and rebuild it** | **2.4 KB** | 1.10 (1.04 to 1.12), and 1.19 (1.05 to 1.31) in a second run | Chosen |
| Free it after a second of rest | Not built | | Two paths, of which the rare one would be the untested one |
| An allocator that packs or compresses the session | Not built | | It depends on the library's layout, and cannot cross an upgrade either |
| Our own framing | A probe's: 48 bytes | | A hand-written protocol |

The figures are from `bench/features/run http2` on a machine with a load of about 60, so they do not separate the first two in CPU. HTTP/1.1 takes 1.9 KB. In a profile, nghttp2 takes 9% of the gateway's time and its allocations about 3%. For the first row, the freeing in `H2Connection::advance` was turned off.

With no HPACK table and no stream, a session's state is its last stream id, two windows and two settings. nghttp2 has no way to be given those, so `dormant.cpp` leads a new session through a made-up conversation.

- A probe's rebuilt session had answered a late RST_STREAM with GOAWAY. A made-up request on the last stream id mends that.
- No frame makes a connection's send window smaller. So the session sends that many bytes in answer to the made-up request, and they are thrown away.
- nghttp2 cannot say whether it is in the middle of a frame, so it is given only whole ones.

`http2_fuzz` gives the same frames to a session that is kept and to one that is rebuilt at each rest, and compares what they say. It found no difference in 196,000 runs.
The same numbers are what crosses a restart. Since no frame of one stream depends on another's, a held connection can set new streams aside and finish the open ones.

## Order

A stream asks for admission once the one before it is confirmed. That is why the setting is off by default: without an early confirmation, a browser's 50 requests would run one after another.
One connection carries 2,800 requests a second here, where nginx, which promises no order, carries 31,000.

- Each claim would have cost a round trip to the voters in turn. Waiting streams claim early, 7 ahead as in a pipeline, and up to 64 as their client's requests are confirmed.
- The probe's rule was that all waiting streams share a refusal. On a gRPC channel, one rate-limited call would then fail its neighbours. They now wait until the client has the refusal.
  HTTP/1.1 polls TCP's acknowledgement every 0.25 s for that, which would stall a busy channel, so a PING asks.
- Its 1.5 s of patience ran from each stream's arrival. Under `count_on_ack` that would refuse the thirty-first of a burst, so it runs from the line's last move.
- A detour's host sends `100 Continue` through the pipe when its application confirms. Otherwise detoured streams would wait for answers.

## Floods

A budget for the source alone would let one flooder end every connection behind its address. So a connection has an allowance that ordinary use refills, and only its debt goes to the source.
Sixteen connections sent each flood for 8 s, and came back when they were closed. Beside them, at least 99% of 800 clean requests were on time in each run.

| Flood | Connections ended | The slowest clean request |
| --- | --- | --- |
| Resets | 1,347 | 42 ms |
| CONTINUATION | 1,360 | 61 ms |
| PING | 1,374 | 50 ms |
| SETTINGS | 1,479 | 50 ms |
| Shut windows | 3, by the time of the first count | 94 ms |

The flooders were in Python, on the same three cores, so this shows that they are cut off and not what a fast one costs.

## Wrong guesses

- That submitting a GOAWAY closes the door. nghttp2 accepts streams until the frame has left, so behind a full socket a request could run that the GOAWAY called unprocessed.
  Such streams are now refused. The library's own limit on resets queues a GOAWAY in the same way, and starts afresh with each rebuilt session, so it is turned off.
- That a deadline should always reach the server. A real gRPC server answered DEADLINE_EXCEEDED while its handler went on to charge, and the ledger replayed that for good. A keyed call now goes without its deadline.
- That two GOAWAYs satisfy every client. With payers that never pause, curl, Chromium, Node and gRPC lost nothing in three drains, and Java 17 lost 3 requests of the five clients' 11,296. It fails all open streams at any GOAWAY.
  Waiting for a lull spares a client that pauses. A restart sends no GOAWAY, and none of 5,370 requests failed in two.

A long body's last byte is held back until its stream ends. Otherwise an application could carry out a request of stated length that its client then resets, and its key would be freed.

**Still open.** A restart resets long gRPC streams, since their sessions with the application do not cross. A stream holds a permit until the server sends its metadata; the PING behind its head could confirm it sooner.
