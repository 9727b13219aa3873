# Connections that backoff kills

## The problem

Under overload 1 to 4% of moved connections were lost, and an independent client saw two timeouts with no reset. The
suspects were the move itself and the gateway's own backoff. The history of a `regional` run cleared both.

Of 92 connections that had changed site and timed out, 85 had not got one byte of their last request to any site. Nearly all
were at the few sites that steering had left to absorb the flood. A typical one sent at 23.7 s, and again at 23.9, 24.2, 24.6, 25.6,
27.4, 31.3, 38.7, 53.6 and 84.5. All ten were lost on full links. At 90% loss that happens to one request in three.
The client's own backoff was the cause, and the gateway, which saw nothing, took the connection for idle.

The independent check's two fit the same shape, with outages in place of loss, but their packets were not recorded.

## What can make a client send again

These were weighed from how Linux's TCP works, and only the last was built.

| Option | Why not |
| --- | --- |
| Duplicate ACKs, or a window update | After a timeout the sender has one segment in flight and waits for its timer |
| A false SACK, which the sender takes for reneging | It cannot cover the first byte, so it does nothing for a request of one segment. And it is a lie |
| A reset, so that the client retries | It gives up the connection, and the new handshake needs three packets through the same link |
| ICMP "host unreachable" for the first missing byte | Linux undoes one doubling for each (RFC 6069) |

The error is soft, but it is recorded on the socket, and a program that sets `IP_RECVERR` sees it. So it goes only to
a client that is known to be sitting on lost bytes. A keep-alive probe finds that out, because its answer carries the
client's next sequence number.

It does make a client send about once a second into a full link, where TCP would have backed off. The flood does not back
off, and clean traffic is about a thousandth of its packets, so politeness buys the link nothing.

## Whom to probe

Probing 4 million idle connections every 20 s would add 200,000 packets a second each way, in peace too. So the gateway
looks for a reason. `regional`, seed 1, with 1,000 rule changes a second, one run each on a busy 32-core machine:

| Probed | Moved and lost | Wait, p99 | p99.9 |
| --- | --- | --- | --- |
| None | 76 of 1,892 | 80 s | 133 s |
| Those whose last site or link is troubled | 11 of 1,288 | 19 s | 91 s |
| Those, and all the rest in turn while any is troubled | 2 of 2,544 | 7 s | 65 s |

Steering changed between the runs, and moved different numbers of connections, so the rows are not a controlled experiment. The
second row's losses had last been heard at a site that looked healthy to their gateway. The third row's remedy does not scale:
its budget covers 20,000 connections a gateway every 10 s, and the mission has 670,000. At that size expect the second row.
Keying trouble by the client's network might close the gap, but the lab has too few clients in a network to show it.

After these changes, three runs of the independent check's `sites.txt` lost none of 4,740 cases and had no timeout. It had failed in one
run of two, so that is fair evidence and no proof.

A nudge does nothing until the client's timer has run out once since its last progress. One client kept a
12 s timer from earlier losses, and sat through it. Another, in a run without steering, got its first segment through
after 47 s, lost its second, and then sent nothing for 28 s on a clean path, until it gave up. It probably had no round-trip sample, so
its timer stayed doubled. Such a client is now [unwound or reset](ending-connections.md#connections-that-stand-still).

What is left is mostly new connections whose every packet after the SYN is lost. Nothing knows of them, which is the
price of cookies.

## Loss in the tunnel

With half of the backhaul's packets lost, a client's segment reached a working site five times and its gateway never. Tunnel
packets are now repeated according to the measured loss. Sending the same sealed bytes again would have needed no new field, but
the mesh measures loss by gaps in its counters, so the copies would have hidden the loss that called for them. Each copy is
sealed anew and names the first.

With 50% loss at all of six sites, on time went from 23% to 99.4%. If the loss comes from an overloaded gateway, copies
add to it, hence their budget. That case was not measured.

## Limits as built

- TCP only, with at most 32 gateways. `seawall init` gives each a lasting slot in the cookie, and tells sites in `slots.txt`.
- Nudges were tried on Linux clients only. A stack without RFC 6069 keeps its own backoff. A client that has set
  `IP_RECVERR` on its socket, or reads `SO_ERROR` before the next ACK, sees a nudge as an error, also on an idle connection behind a full link. So before its first byte a client gets one only together with a probe, which clears `SO_ERROR`.
- A client times out without a reset if it is never heard, gives up within 60 s of its last progress, or gives up before the application answers or its gateway counts as dead. Behind a link that
  loses most packets the first is common for new connections: a client cannot be probed until a packet with its cookie has arrived.
  promises.md says how the lab counts them.
- The deadline ends some connections that would have recovered: one whose own network goes silent for over 60 s while bytes are known to be missing, and,
  without SACK, a download whose retransmission queues for that long.
- Where routes move among links that stay full, as with steering off, over 5% of an event's connections can be lost.
- A connection is reset if it moves to a site whose `mesh.toml` lacks its gateway. That takes a gateway that was the only one with room, or such a site as the last resort.
- While sites are congested, a large shard sends too few nudges to save all the clients behind a link that loses most packets.
- The client of a lost flow gets no reset while it only waits for an answer, while a flood of forged data hides its segments, or while a gateway is down and no quorum says so.
- While the flow tables are crowded, a client that misses the last reset of a closed connection gets no other.
- Data in a SYN (TCP Fast Open) is not taken, and ECN is not offered.
