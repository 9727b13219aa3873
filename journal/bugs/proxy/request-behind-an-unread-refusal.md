# A request runs behind a refusal that its client never read

**Open.** It is what remains of [the holes that the lab found](../../decisions/proxy/drains-and-holes.md).

**Cause.** A client's kernel acknowledges a refusal whether or not the client reads it. So a request that is pipelined late looks like one that is sent in answer to the refusal.

**A try** closed the connection after every refusal. The test passed, and its twin failed. Each figure is from one run, under TLS.

| | As it is | Closing |
| --- | --- | --- |
| Of 150 established connections, those left after 8 s at five times the cap | 150 | 5 |
| Their requests that were served | 420 | 410 |
| Those that got 503 with `Retry-After` | 1,583 | 207 |
| Those that found no connection | 0 | 1,441 |
| The gateway's CPU time for 1,000 answers of 422 | 0.8 s | 4.5 s |

Established clients become newcomers, and are shut out just when the mesh sheds load, where 95% of connections are to survive. So it was not kept.
To close only after a 409 or 422 would pass the test too, and leave the bug for the 503, which is the common refusal.

A second reader checked this. The try breaks the brief's promise that 95% of established connections survive shedding, so it stays rejected. The client's window gives no sign of a read as small as a refusal, and neither TLS 1.2 nor HTTP/1.1 has a message that a client must answer after one.
So the test and its twin send the same packets, and no gateway can pass both.

**A second try** used TLS 1.3, which has such a message. Each refusal came with a KeyUpdate that asks for the client's, and requests were refused until that had come. One run each:

| | As it is | KeyUpdate |
| --- | --- | --- |
| Python never reads the refusal, and sends a payment | It runs | It is refused |
| Node does the same | It runs | It runs |
| Three payments are pipelined with the refused request | 3 run | None runs |
| libcurl with GnuTLS gets 30 refusals in a row | No error | 3 times "Too many handshake packets" |

Node's TLS library answers for a program that has read nothing, so the sign is false there. The try also refuses honest pipelines, and breaks connections during shedding. It was not kept.

**Tests.** `never_read` in tests/faults/test_repeats.py, which is expected to fail, and its twin `outlives_a_refusal` in test_look_alikes.py.
