# Merging transports, TLS and the shard's server

The fixes of 0.2.0 and 0.3.0 assumed that every client has a socket of the kernel and a live OpenSSL session. In a shard most clients have neither: TCP is on the fast path,
and the session is freed after its handshake ([tls-records.md](../tls/tls-records.md)). These mechanisms had to change.

| Fix | It rested on | Now |
| --- | --- | --- |
| [Progress of a slow reader](../../bugs/proxy/own-buffer-taken-for-progress.md) | `TIOCOUTQ` | `Transport::unacknowledged_bytes()`, from whichever TCP has the connection |
| [Socket buffers by source](../../bugs/admission/one-source-fills-socket-buffers.md) | `SO_MEMINFO`, keyed by descriptor | `held_bytes()`, keyed by stream. The fast path answers without a system call. A narrowed connection is narrowed again at each hand-over |
| [Handshakes queue behind requests](../../bugs/admission/gateway-collapses-past-its-peak.md) | A rank for each descriptor | The rank belongs to the transport. A client's socket passes its events to the transport that it is a part of, so a hand-over changes neither rank nor place |
| [A chain's expiry](../../bugs/tls/connection-outlives-its-authority.md) | The session | `CertifiedClient` keeps the chain and its expiry. It is encoded once for a connection, and no longer for each request |
| [The ticket goes with the first answer](../../bugs/proxy/ticket-holds-up-the-first-answer.md) | Making the ticket late | OpenSSL seals it in the handshake, and `TlsLayer` holds the record back. A connection that never asks now costs a ticket too |
| [A killed worker's clients](../../bugs/proxy/killed-worker-ends-in-order.md) | `SO_LINGER` from adoption | Nothing is needed. A shard's tunnel device dies with it, so no FIN can leave |

## The handshakes' quarter

A worker gave handshakes a third as long as the rest of the same poll had taken. A shard also handles packets and claims between polls, so that share would have shrunk.
It is now a third of the time since handshakes were last served. `HandshakesGetAQuarterOfTheTimeBesideWorkBetweenPolls` checks it.

## Socket memory is divided, not shared

Each worker had 512 MiB, which would make 5.5 GiB at eleven shards. Sharing one budget would need each source's bytes, by route, in shared memory. Dividing needs nothing,
since a source's connections spread over the shards by their hash. A source that aims at one shard is refused there sooner.

The 16 MiB that any source may hold is not divided. One download's two sockets can hold 10 MiB, so a smaller share would refuse ordinary clients whenever others had used the budget.

## Names on reload

A connection follows the service that succeeds its own. With TLS it then checks that its server name still leads there, and lapses if not. Answering its next request with 421
was the earlier plan, but that fails one payment for each connection, while a client that finds its connection closed just opens another.

Until a client has named a service, its connection holds any one at that address. It must not lapse when that one is removed, so it follows the address instead.

## Passthrough

It follows reloads as an endless answer does, and is reset 2 s after its service has gone. Its buffers count against its source, under one route for the service. After both
ends have closed it stays until the client has taken the rest, or those bytes would count for nobody and a drain would not wait for them.

It still ignores evictions, since no point in it is known to lose nothing. Its service's own `max_connections` bounds it.
