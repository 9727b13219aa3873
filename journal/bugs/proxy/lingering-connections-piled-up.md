# Idle connections piled up at an HTTP/2 application until it took no more

**Found by** a model tester, before any release had it. Bursts of 40 payments held 40, 80, 120 and 150 connections at a server that allowed 150.
Then 90 of 320 payments were refused. 0.4.0 held 40, and served all.

**Cause.** Since the fix for [early acceptances](early-acceptance-over-http2-lost-the-body.md), a connection stays open for 10 s or more after a success.
But the pool reused it for only 1 s, so each burst opened new ones.

**Fix.** Such a connection stays in the pool. While a worker has more than eight of them to one server, it reuses one in place of opening another.

Closing the oldest for each new one was considered, but would lose unread bodies again. Always reusing them would let a quiet service's requests cross a server's idle close.

**Cost.** In bursts, a request could cross that close, until [the pool learnt each server's timeout](idle-close-without-goaway.md).

**Test.** `test_bursts_do_not_use_up_a_servers_connections`.
