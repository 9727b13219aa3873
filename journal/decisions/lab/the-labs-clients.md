# The lab's clients at full size

The mission is 300,000 requests a second over 4 million connections, and the lab's clients and application were to take
50 µs of CPU for each request. We got them from about 790 µs to 260 at the same light load, and to 145 on a full core, so **the target is missed** on the machine that we had.

## Method

`bench-lab-traffic` puts nginx between the real clients and the real application, on loopback. The load has the
mission's shape: 13 connections for each request a second, a new one for every 23 requests, and answers after 150 ms.
The figures include the handshakes, the scan for leaks and the recording.

They come from 4 cores of a 32-core virtual machine whose load average was near 30 throughout. Each is one run, and
repeats differed by 5 to 15%. On loopback a sender also pays for the receiver's kernel and for waking it, which was 22
to 24% of the total.

## What the profile showed

At 30,000 connections and 2,270 requests/s, the clients took 675 µs a request and the application 116.

| | Share of the clients' time | At full size |
| --- | --- | --- |
| The kernel, led by task switches: six workers each woke 1,000 times a second, and for every packet | 38% | 670 workers |
| OpenSSL | 21%, and much of malloc's | 44 KB a connection |
| The schedule, all of which every worker worked out | 6% | 670 times 300,000 draws a second |
| A sweep of every connection for timeouts, ten times a second | 3% | |

Two things would not have worked at any price. Every worker read all 8 million hosts as JSON. And the applications
shared one thread and 20,000 descriptors with the rest of the lab, where 120,000 requests/s of 200 ms need 24,000.

## Each change

All at 30,000 connections and 2,270 requests/s.

| Change | Clients, µs | Application, µs | To open a connection, µs | Its bytes |
| --- | --- | --- | --- | --- |
| Before | 675 | 116 | 2,026 | 44,000 |
| The schedule in parts; half the workers, waking only in turns; timeouts in a queue | 313 | 141 | 1,298 | 38,600 |
| Our own TLS client, edge-triggered epoll and flat HTTP messages | 182 | 145 | 557 | 2,300 |
| The application on that epoll, in turns of 1 ms, in its own processes | 156 | 94 | 493 | 2,300 |
| Text by the block from a table, a faster hash and scan, and the binary history | 161 | 100 | 606 | 2,300 |

The last row gained nothing that we could measure, though the functions that it replaced had been 8% of the profile.
At this rate the history's compression, run for two receipts at a time, took part of that back.

Our wrong guess was that the work itself was the cost. After the first row the profile is flat: a worker that wakes for two
requests finds every cache cold. So the cost depends on how busy a core is kept.

| Connections | Requests/s | The lab's cores | Clients, µs | Application, µs | On time |
| --- | --- | --- | --- | --- | --- |
| 60,000, before | 4,540 | 2, full | 370 | 69 | 27% |
| 60,000 | 4,550 | 1 | 135 | 51 | 99.6% |
| 91,000 | 6,830 | 1, full | 115 | 31 | 80% |

In the second of those runs the load average was 50, and nginx took 262 µs a request, so the lab costs 0.7 of a plain proxy. On the full
core, 55% of the time was the kernel's, and libcrypto, libc and our own code had 12 to 15% each. The kernel's share alone is over the target.

## A TLS client of our own

| Option | Why not |
| --- | --- |
| Resume sessions | It would spare the gateway its signature, and so flatter the product |
| OpenSSL's handshake, then our own records | It saves the memory, but not the handshake, which was most of the cost. Not built |
| BoringSSL | Its symbols clash with the OpenSSL that the same program needs. Not built |

Ours is about 600 lines, on OpenSSL's ciphers and libsodium's X25519. The server's work is the same as for any client. We
save by checking each distinct certificate chain once, and by using one key share for all of a worker's connections, which is
harmless for made-up payments. It speaks only TLS 1.3, and its tests run it against OpenSSL's server with four kinds of key
and three suites. The system tests still use curl.

We kept the check of each handshake's signature, though libcrypto is 11% of what is left.

## The schedule in parts

A part has every Nth connection by rank and 1/N of the rate. That is right because the busiest connections are all
capped at one request a second, so no part is much heavier than another. At full size there are 980 parts, and a request
costs 0.4 µs to schedule. All of a part's hosts are on one machine, so a slot's next connection stays in the same worker.

A full-size population showed one more fault. A network has 16,384 addresses, so the largest filled up and had 0.35% of
the clients where the scenario gives it 11%. Now clients share addresses once they have half of their network's. The largest
then has 11.7%. Drawing the 8 million hosts takes each machine 12.5 s and 514 MB, where the search for free addresses took 26 s.

## Not known

Nothing here has run with more than 91,000 connections, or on an idle machine.
