# A merchant that never retried was banned when the mesh was full

**Problem.** A merchant sent 83 payments a second on one HTTP/2 connection, or 67 from Node's HTTP/1.1 pool, to a full mesh. It never retried. Each was banned for five minutes in 3 runs of 3.

**Cause.** A request that follows a refusal within a round trip and 20 ms counts as ignoring it, and 20 of those a second on each connection earn a ban. That assumed a pool sized for responses. But refusals are instant,
so one connection can carry all of a merchant's requests, and each comes just after a refusal. Streams did not count as a pool at all, and a fifth open stream counted as sent without a pause.

| Option | Result |
| --- | --- |
| A higher rate, or a shorter gap | Not built. A busier merchant passes any threshold |
| Count streams as a pool, and no more | Not built alone. It needs the merchant to have waited by chance, and does nothing for HTTP/1.1 |
| Delay every ignored refusal | Not built. No bot would reach the rate, so sites would never shed one |
| **Delay the source's refusals for 1 s before a ban, and count what it opens** | Chosen |

A loop waits for its refusal. A merchant's payments keep falling due, so it opens more connections or streams. The source's concurrency is its connections times the most streams on one.
It is remembered while the source keeps asking, because the gateway itself closes a connection after 60 such refusals. The rule about a fifth stream is gone. These parts were not measured separately.

| Banned | Before | After |
| --- | --- | --- |
| The HTTP/2 merchant | 3 of 3 | 0 of 13 |
| The HTTP/1.1 merchant | 3 of 3 | 0 of 13 |
| Loops of 1 or 4 streams | 6 of 6, in tests of 5 to 14 s | 6 of 6, in 8 to 14 s |
| Loops of 2 or 16 streams | Not run | 11 of 11 |

**What it costs.** A ban comes 1.5 s later. A loop of 100 streams counts as a pool of 100, and was not banned in 120 s. It still gives way as a heavy source: an established client
beside it had 200, 200 and 192 of 200 requests on time, against 200 in each of three runs before. The cores were full during the first part of those runs.

**Still open, by reasoning alone.** A merchant that cannot open more, because its pool is fixed or the sites refuse all its SYNs, looks like a loop once it sends 20 requests a second on each connection.
