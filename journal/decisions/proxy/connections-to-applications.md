# Reloads, failing servers and scarce connections

A model tester put real servers behind the gateway, and found three ordinary events that cost payments. The tests are in
`tests/faults/test_application_deploys.py`. All figures are from two shared cores, with the old and new programs run in turn.

| Change, by itself | Load | Before | After |
| --- | --- | --- | --- |
| Send again what crossed a close (taken back) | 300 payments a second, 20 reloads of nginx, 2 ms round trip | 10, 10 and 10 keys lost | 0, 0 and 0 |
| Hold back a server that fails more | 2,000 payments of 100 ms; one nginx of four answers 502 at once | 1,632, 1,618 and 1,461 failed | 137, 127 and 135 |
| The same, while 90 streams keep the others busy | 500 payments | 492 failed | 50 |
| Resume TLS sessions | 100 payments answered with 400, and one reload | 100 full handshakes | 5 or fewer |
| Count ports among the places in flight | 600 streams, 500 ports | Payments fail | They pass |
| `IP_LOCAL_PORT_RANGE` | A Python loop of `connect()`, with 14,000 of 18,000 ports in use | 454 µs each | 22 µs |

## A request that crosses a close

The gateway does not send such a request again. For a short while it did, and that could charge twice.

The first idea was that an orderly close which acknowledges none of the request proves that it never ran. It does not: a server can half-close, read on,
and delay its ACK. The second was to wait also for the reset with which a closed socket meets data. Linux leaves `EPIPE` only for a reset that
follows a FIN, and still gives the unacknowledged bytes afterwards. That assumed that no server half-closes, runs a later request and resets.

A model tester then put such servers behind a gateway with its defaults, 0.3 s away. Each half-closed, and three keyed payments crossed its FIN.

| After running the payment, the server | Ran twice | The client saw |
| --- | --- | --- |
| Closes with `SO_LINGER` 0 | 3 | 200 |
| The same under TLS, with no `close_notify` | 2 | 200 |
| The same without TLS, while its bare ACKs are lost | 2 | 200, and one 502 |
| Closes with bytes unread, having only peeked | 3 | 200 |
| Is Node's `http`, which runs handlers after `socket.end()`, and calls `resetAndDestroy()` | 3 | 200 |
| Closes in order, with or without lost ACKs | 0 | 502 |
| Resets or closes in order behind HAProxy in TCP mode | 0 | 502 |

These servers were written to break the assumption, but a gateway cannot know that it has none of them. Its socket shows the same as with nginx: a FIN, no
byte acknowledged, and a reset. Two repairs were passed over by reasoning.

- *Read the reset's flags from a raw socket.* An abort carries an ACK, and a closed socket's reset does not. But if the abort is lost, the retransmission draws the second kind.
- *A setting that vouches for the server.* A wrong one charges twice in silence, while a lost key is reported and can be resolved.

So a reload of nginx loses about one key in two reloads at the first table's load. The resend is in `experiments/resend_after_close`.

## A server that fails fast

These were passed over by reasoning, and not built.

- *Count a failure as busy for a second.* A server that fails holds no streams, so it would still be the least busy beside those that hold thousands.
- *Take a server out after three failures in a row.* Requests that fail anywhere, from bots for instance, would take out all servers but one.

So a server is compared with the best of its pool, and is slowed and never removed. Each shard learns this for itself.

## Resumption

OpenSSL's connection is freed after the handshake, but TLS 1.3's tickets come later. After a full handshake it is now kept until the first ticket or data, and reads
a copy of the records. Nothing that it writes then is sent, so no nonce is used twice. The CPU that this saves was not measured.

## Also changed, and not measured

One idle connection that was found closed used to stop all reuse for 200 ms. Now that happens only if it had carried a single request.

## Left

- An answer such as 400, 409 or 500 to a request with a body still costs a TCP connection.
- `SpentPorts` has one budget for all servers, and does not count the closes of passthrough connections.
