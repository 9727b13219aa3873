# Running a request at another origin

## The problem

A connection is tied to one gateway for its whole life, and its requests were tied to that gateway's origin. With one service's
application stopped at one origin, 26% of its requests failed all three tries while two origins were idle. A frozen origin refused
its open connections although others had room. Closing the connection moves a client, but only after it has been refused, and
an SDK waits half a second or more before it tries again.

Admission could already say "try that gateway". What was missing was a way to get there that keeps promise 1.

## How the request travels

| Option | Why not, or why |
| --- | --- |
| TCP with mutual TLS between gateways | A second port for operators to open, on which a gateway's kernel answers strangers. No relay when the direct path breaks |
| One mesh message for the request, one for the answer | The smallest transport, but uploads, streams and WebSockets would stay at home, and the host would need a second path through claim, relay and hiding |
| Socket pairs that the main processes splice to the mesh | Workers would need no change. But 120,000 requests a second that each take 0.3 s are 36,000 descriptors in a process that may hold 20,000, and several system calls each on its one thread |
| **Byte pipes between workers, in batches** (chosen) | A `Stream` can sit on a pipe instead of a socket, so the host runs the same `Exchange` and the home the same `Call`. The main process forwards one unread parcel for each worker and turn |

Only the last was built; the others fell on the arithmetic. Streams, interim answers and WebSockets passed their tests at the
first run, since no code for them is new. When gateways become shards, `Pipes` stays as it is and `Router` moves into the shard.

In one process, opening a pipe, passing 900 bytes out and 1,200 back, and closing it took 3.4 µs, with ten requests to a parcel and each parcel
encoded for its three hops. That is 0.4 of a core at 120,000 requests a second. It leaves out the mesh's sealing and the second parse, and
no whole origin's load has been detoured yet.

The home parses the answer again rather than copying its bytes, because only it knows whether the client's connection is to close.

## What the client is told

A host can die with the request unread, or with its answer on the way, and the home cannot tell which.

| Option | |
| --- | --- |
| The request carries a deadline, after which the home says 503 | Needs two clocks to agree, and a host can freeze between its look at the clock and its write |
| The host asks the home before it sends | Lets the home refuse or reroute when a host dies early. Costs every unkeyed detour a second round trip, of up to 0.25 s, and a request that has already waited cannot afford it |
| **Silence is 502, and only the host's own word is 503** (chosen) | No clock and no extra message. A late guest can run, but its client was told that it might, and its connection is closed |

The price is doubt about requests that were sent to a host which had just died. So a gateway stops being a host after 0.4 s without a
report, well before the mesh calls it unreachable.

A refusal travels by name. A number could mean "not carried out" to one release and "unknown" to the next; an unknown name is a 502.

Three things could have given a client wrong bytes. Each has a local guard, so that none rests on the order of notices:

- A restarted home numbers its workers from 1 again, and an old answer may still be on its way. Pipe numbers start at random.
- A session that ends loses messages from the middle of a pipe. Every frame has an offset, and a gap ends the pipe.
- A host that dies in mid-answer must not look finished. `finished` and `closed` are different flags.

The Spin model holds over 3.2 million states, and each of nine broken variants fails. It treats the ledger as one register.

## What we got wrong

- **Late refusals.** The first run at 60 sites had 149 refusals after up to 2.7 s, against a promise of 2. We had passed the time already
  spent to the host and thought that enough. But a queue looked only at its first waiter's deadline, so a guest with 0.1 s left stood behind
  a request with 1.5 s; and a home began detours when nothing of the wait was left. Queues are now in order of deadline, and no detour begins late.
- **A stopped application was still refused for 2 s,** the time that its health check takes. A worker that cannot connect now gives back
  its permit and claim, and asks again.
- **Early claims.** Keys down a pipeline are claimed ahead at the home. The host would take such a claim for a running request and say 409, so
  a detour waits until it is made, and releases it.
- **The lab's judge** learnt a connection's gateway from its first receipt, which after a detour names the host. A host now adds its own `Via`,
  as HTTP asks of every hop, and the judge skips those receipts.
- **Older tests** shared one application among three origins, and so began to count other origins' guests against one cap.

## What detours do not mend

We expected them to lift `origin-lost.toml` from 96.9% on time to 98%. At 60 sites it scored 97.4%, with no promise broken. A run on six sites
with too few cores shows where the misses are, of the 13,700 requests from the fault on:

| Late because | Requests |
| --- | --- |
| Sent to a dead gateway in the first 5 s, then reset | 220 |
| On a new connection, whose handshakes and claim now go to another continent | 265 |
| Refused 6 to 9 s after the fault, when the first group retries | 53 |
| Slow, after a detour | 7 of about 180 |

A dead gateway can detour nothing. The first row alone is 1.6 points, and it is set by the 3 s that sites wait so that a paused gateway keeps
its connections. A detour added about 0.2 s to the median wait.

With one origin paused for 15 s and another for 3 s, on six sites, nothing ran twice or out of order and nothing hung. But 26 SYNs were refused
without need in the 1.5 s after the first woke. The cause is not yet known.

With `max_in_flight = 10` and one origin's application slowed to 0.6 s, 3,183 requests took a detour in 45 s, each once and in order. But over 200
were refused while the other origins had room. We think that a host at its limit on places reports room whenever one is free, and then refuses most of the guests
that come. A refused guest surely did not run, so its home could try again; it does not yet.
