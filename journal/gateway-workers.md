# Workers that ask, and a main process that rules

## The problem

One origin must hold 1.3 million TLS connections, under 20 KB each, and a process may hold 20,000 descriptors. Threads
share that limit, so it takes at least 65 processes. The cap and the ledger, though, need one identity for each
gateway: a share of the cap split 80 ways goes stale at once, and each ledger voter is one party to a protocol.

## Options

| Option | Why not, or why |
| --- | --- |
| Each process is a gateway of its own | 80 mesh sessions with every site, 80 cookie keys and 80 shares for each origin. The cookie has no bits for that |
| Workers take permits from shared memory | Fast, but a worker killed while it holds a lock or a permit leaves state that nobody owns, and claims need the main process anyway |
| Workers ask the main process about every request | Chosen. One round trip on a Unix socket, batched per turn of each loop. When a worker dies, the main process knows exactly which requests it had been allowed to send |

Only the last was built. The first two were ruled out on paper.

## Inside a worker

Asio's TLS stream keeps two 17 KB buffers and a BIO pair for each connection, which is over the budget before OpenSSL's
own state is counted. So the worker drives OpenSSL directly over edge-triggered epoll, with buffers that exist only
while a request does. Deadlines are fields that a sweep compares four times a second, so nothing is set or cancelled
for a request.

An exchange has a dozen places where it waits and as many ways to fail. As coroutines it reads from top to bottom, and
the `Ticket` and the pool's `Lease` report and close in their destructors, whichever way it ends.

A request costs five system calls that are not shared with others. One of them, a read that should find nothing, is made on the application's
connection just before it is reused. It narrows the race with an application that is closing that connection, whose
outcome would be unknown and could not be resent.

## Where the memory and the time go

An idle connection first measured 18.5 KB in the worker. Counting OpenSSL's allocations by source line showed 7.6 KB for
the session object itself, and 3.7 KB of elliptic-curve numbers that it keeps after the handshake. The test's clients
had offered P-384, because the machine's OpenSSL configuration lists it first. With X25519, which real clients offer, it is
14.8 KB.

Under load, half of a worker's time is in the kernel, a fifth in our code and an eighth each in OpenSSL and libc. Our
hottest lines are the first to touch a coroutine after it wakes, so they are cache misses. A larger malloc cache moved
libc's share from 13% to 11%, and the total not measurably, so it was left out.

## Beast

The fuzzer found that Beast 1.81 fails an assertion when `0\r\n\r\n` is a body's only chunk and arrives in two reads.
Assertions are on in release builds, so any client could have ended a worker. The parser now hands Beast only whole chunk
headers, as it already did with heads.

## Long keyed bodies

The ledger wants a body's digest before the request is sent, and memory must stay bounded. Spooling to disk would put
card numbers there. Instead the claim covers the first 256 KiB, and a digest of the rest is stored with the answer. A
repeat is read to its end before it is replayed, and gets 422 if the rest differs.

Reading the design back as an attacker showed that such an upload holds its permit at the client's pace, so 60 slow
uploads could stop a gateway with a share of 60. They are now limited to a quarter of the share.

## A silence that did not come back

On a busy machine `bench-gateway` once got no answer in a spell of 2 s. We could not make it happen again, and do not know its cause.

| What we tried | What we saw |
| --- | --- |
| Six benchmarks at once on 8 cores of a busy machine: 150 spells of ours, with small and large requests | The longest gap between answers was 0.1 s, and the peers' was the same |
| Freezing the site, the main process, the worker, or all of them and the controller, for 0.4, 1.2 and 1.9 s | Each silence was as long as the freeze, within 40 ms, with no refusal. So neither the lease, nor backoff, nor shedding stretches a short stall |
| Freezing the controller alone | No silence |
| Tracing the site's and the main process's threads and the worker for 14 s, reads aside | No file was opened, written or synced, so a busy disk does not hold them up |

What fits is that some process on the path did not run for those 2 s. A spell without answers now reports its real length and the CPU time of each kind of process,
which would show that.
