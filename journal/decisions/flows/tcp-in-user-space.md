# TCP in user space, until something goes wrong

## The problem

With shards, a request still crossed the kernel's TCP four times: a write to the TUN, a `recv`, a `send` and a read from the TUN, with epoll
between them. Each connection also held a descriptor and 4 KB of kernel objects. A process may hold 20,000 descriptors, so the default
`max_connections` meant 66 shards, each of which wakes for little work, and a voter that faced 500 owners stopped at 120,000 keys/s where 20 owners
reached 310,000.

Nearly all of a payments client's life is one segment in, one out, and silence. That needs very little of TCP.

## Options

| | Why not |
| --- | --- |
| The kernel's TCP for every connection | Built first, and kept in `experiments/kernel_tcp` |
| A whole stack from elsewhere | lwIP walks a list of all connections and has neither RACK nor BBR. F-Stack and VPP bring frameworks |
| A fast path that hands over once, for good | Sooner or later every long connection meets a loss, so shards would still need a descriptor for each |
| A fast path that hands over and takes back | Chosen |

## What we got wrong on the way

**Handing over at a timeout.** The plan was to give a connection up at the first sign of any loss. But a flood fills the way in, so its commonest
sign is an answer whose acknowledgement is lost, and a restored socket is at its worst there. It has no round trip, so Linux waits 3 s, and 1 s after a nudge. A test that loses an
answer a dozen times ended in a reset. The fast path knows the round trip, and a retransmission timer is 20 lines. So it repairs by timeout itself, and the kernel gets only what needs
SACK or congestion control.

**Telling the kernel the round trip.** No socket option does that. With timestamps, the socket is restored one byte early and shown
that byte's acknowledgement, with an echo that is one round trip old. The byte needs a segment of its own, since Linux times only whole ones. Without timestamps, the
route's `rtt` at least sets the first timeout to 390 ms.

**Restoring unacknowledged bytes as unsent.** That needs no repair queue, and gives an immediate retransmission. It would also have sent every `Connection: close` answer twice.

**Forgetting Karn's second half.** Backoff was cleared by any acknowledgement, while samples were taken only from segments sent once. After a route
move that added over 200 ms, every answer would have been sent twice for ever. Now the timestamp's echo gives a sample, and without one the backoff stays.

## When no socket is left

A shard holds ten times as many connections as it has sockets for. One that wants a socket and gets none carries on as a plain TCP: a window of ten segments, no
reassembly, recovery by timer. It asks again every tick. Only closing has to wait.

## Measured

Each pair ran one after the other on one 8-core virtual machine, once, on commit `6e69219` with and without the fast path. That was before the last two repairs of the round trip.

| `bench-gateway` | Kernel | Fast path |
| --- | --- | --- |
| Small requests a core, on hot connections | 13,100 (12,100 to 16,600) | 21,300 (15,900 to 26,100) |
| The same, times wireguard-go and HAProxy | 1.9 | 3.2 |
| Answers of 16 KB, which the kernel sends either way | 2,320 (1,930 to 3,090) | 1,970 (1,870 to 2,550) |
| An idle connection, kernel included | 5.3 KB | 1.5 KB |
| A new connection, times nginx | 1.74 | 1.53 |
| The mission's shape at 4,500 requests/s, µs in the shard | 182 | 181 |

The last row says little: 60 sites shared one core, and the shard mostly paid for waking.

| On time under a flood, seed 51 | Kernel | Fast path |
| --- | --- | --- |
| `mission` | 96.9% | 97.7% |
| `moves` | 97.8% | 97.6% |
| `faults-handshakes` | 63.9% | 64.6% |
| `mission`, static | 83.1% | 83.3% |
| `moves`, static, with 30 KB requests | 64.9%, two promises broken | 67.9%, the same two |
| `full-link`, static, clients wait 10 s | 15.8%, no hang | 15.1%, one hang |

So under a flood it is ahead in four of six and by 0.6 points on average, which single runs cannot tell from a tie. We chose it for the cost and for the
number of shards. `tests/flows/hybrid_tcp_test.cpp` holds the same seeded conversations with each kind of TCP, over a path that loses, repeats and reorders packets, with Linux as the client.

After the repairs, `lossy-moves` with steering off ran on three more seeds, each on one machine, with the kernel's TCP by the experiment's patch. One run elsewhere had suggested
that the fast path lost 4 points there, and we suspected its delayed acknowledgements.

| On time | Seed 201 | 202 | 203 |
| --- | --- | --- | --- |
| Kernel | 54.0% | 55.3% | 60.8% |
| Fast path | 58.4% | 57.3% | 60.7% |
| Fast path, acknowledging every segment at once | | 55.5% | 63.5% |

The one hang above was real. A path dropped long packets, and its "too big" errors were lost in the flood. With no round trip known, the third timeout came after 5 s, and a
duplicate acknowledgement handed the connection to a kernel that was no quicker. Segments now shrink after a second of silence, and a first answer stays on the fast path.

## Long answers

An answer of 16 KB is 13 segments, so with a window of ten it always made a socket, though the socket's own first window was 32. Both now use 32.
A selective acknowledgement hands a connection over as a duplicate one does, since it may also advance or change the window. Unlike the kernel, the fast path does not pace those segments,
and we have not measured what that costs under a flood.

In `bench-gateway --only large`, on six cores of a busy Intel Xeon virtual machine, a shard took 130 to 151 µs a request before. It took 92 to 116 with this change and
[the quicker search for base64](../proxy/a-requests-own-cost.md), which by the profile is about 19 µs of the gain. That is one run of five rounds each.

## Closing after the client

Every FIN made a socket only to close it: some twenty system calls, and in the profile 1.2% of a shard for the hand-over alone, with one close in 23 requests.

| Option | Why not, or why |
| --- | --- |
| All of TCP's closing states on the fast path | A second TIME_WAIT, FIN_WAIT2 and limit on orphans |
| Send one FIN and forget the connection | A client that has only half-closed would lose a last answer that was dropped |
| Send one FIN, and make the socket only if no acknowledgement or reset comes within a timeout | Chosen. Every hard case stays the kernel's |

`TCP_REPAIR` makes only established sockets. So one is restored from before the client's FIN, and then shown that FIN. At first a close that the gateway began still made a socket. That was [what made shedding dear](../admission/shedding-cheaply.md), and it no longer does.
