# Everything between nodes is sealed UDP on one port

## The problem

The starting design had UDP tunnels keyed from a mutual-TLS session, and left control traffic to TCP and gRPC.
Three promises pulled against that.

- A gateway answers nothing that is not authentic. A TCP listener answers any SYN.
- A lease must hold through 50% loss, and a site holds a lease only while it enforces the newest released version.
  So the *rule stream* has to cross that link too, not just the lease's datagrams.
- A site that cannot reach an origin must relay. With separate transports, tunnels, directory, rules and leases
  would each need their own way round.

## Options

| Option | Why not, or what it did |
| --- | --- |
| gRPC over TCP | Not built. CUBIC carries about 90 KB/s at 1% loss and 200 ms, and the rule stream needs several times that. BBR mends that case, but its retransmission timer still doubles, and the listener still answers strangers |
| QUIC | Not built. Debian 12's OpenSSL has no QUIC interface, and a library's congestion control and probe back-off are the very things that we needed to change |
| DTLS for the handshake | Not built. OpenSSL 3.0 has only DTLS 1.2, and its timers read the wall clock, which we promise may jump |
| TLS 1.3 in memory, one flight a datagram, with our own streams | Chosen |

With P-256 certificates and no chain, tickets or compatibility records, every flight fits one datagram even when
relayed (a test pins this). So the handshake needs no fragmentation: the dialler repeats its newest flight.

The stream is the price: about 200 lines of our own. It does not treat loss as a signal, since on a flooded link
the loss is not ours. Its window is 2.5 times what was delivered in a round trip. A gain of 2 was the first thought,
and is wrong: at 50% loss a window of W delivers W/2, so it never grows.

Ten megabytes at a 200 ms round trip, on the simulated network of `tests/mesh` (virtual time, loss each way, no rate limit):

| Loss | Time |
| --- | --- |
| none | 1.18 s |
| 1% | 1.42 s |
| 50% | 2.89 s |

The test's limit for 50% loss was guessed at 12 s before the first run. Sending retransmissions three times when
loss is high removes most of the rounds that the guess had counted on.

## What followed from it

- **Relaying is in the transport.** Each ping says by which path its sender hears the peer, and the peer sends that
  way. One-way partitions need no special case.
- **Sites need no sessions with each other.** A gateway or controller is the relay. So a site's cost depends on the
  number of gateways and controllers, not on the number of sites.
- **Sites dial from any port,** so a successor can start beside the process that it replaces. The two would take
  the session from each other for ever, so a listener ignores a run that it has seen replaced while the successor lives.
- **A silent peer is dialled again after 400 ms, but the hello names the session still held.** Without that, at
  50% loss four lost pings in a row (one time in 16) would restart every stream.

## What it costs

The stream is not fair to TCP on a shared bottleneck: it keeps at least 384 segments in flight. Control traffic is
bounded by what writers are allowed, so this was accepted.

## Bundling tunnel packets

`bench-mesh` put the cost of one tunnelled packet at 5.7 to 6.7 µs for both ends, even in bursts of 64 that left in
one `sendmmsg`. Batching system calls was expected to be most of the gain; it was only a third (10.1 to 10.9 µs one at a time),
because the kernel's cost is for each packet. A payment's packets are small, so the tunnel now packs those of one
turn of the loop into one sealed packet: 2.8 to 3.3 µs, with nothing added to a lone packet's wait. All on a busy, shared machine.

Two thirds of what remained was in the kernel. Segmentation offload was first passed over, because it needs packets
of equal size and bundles are not. That was a wrong call: the gateway's benchmark with 16 KB answers then showed the
tunnel's two ends taking four fifths of the CPU, and there the packets *are* of equal size. Three runs each, in turn, on the same busy machine:

| µs a packet, bursts of 64 | Bundles alone | With trains of equal packets |
| --- | --- | --- |
| A payment's mix | 2.2 to 3.0 | 1.7 to 1.9 |
| Large bodies | 5.5 to 6.6 | 2.6 to 2.9 |
| One packet at a time | 8.8 to 9.5 | 8.7 to 9.6 |

Padding bundles to one size would extend this to small packets, at the price of bandwidth. It was not built.
