# Replies go to whoever brought the request

## The problem

A site handed each reply to the BGP neighbour of its link. That assumes that the speaker is also the router. An
exchange's route server (RFC 7947) forwards nothing, a multihop speaker may not either, and an IPv6 session names no
IPv4 next hop at all. With a route server the fault was well hidden: the session was up, and handshakes finished,
because XDP sends a SYN-ACK back to the frame's sender. Only the replies vanished.

## Options

None of the losers was built.

| Option | For | Against |
| --- | --- | --- |
| Import the neighbours' routes, and let the kernel choose | What a router does | Up to a million routes at each site, and a neighbour's mistake becomes ours. A member that sends to us need not announce its client to the route server |
| Send such replies through a transit | Three lines | Needs the operator to mark the neighbour, and a transit. It does nothing for IPv6 or multihop transits |
| Echo the sender's MAC through the tunnel | The site keeps nothing | Up to 22 more bytes in every tunnel packet, for a case that most links never have |
| **Remember the Ethernet header for each client** | No setting. One mechanism for all three cases, and the same path that the SYN-ACK proved | Soft state at the site |

The state is only a hint: the client's next packet restores it, and without it a reply goes to a transit as before. Nothing
is stored for frames that the speaker sent itself, so ordinary links pay one comparison for a packet, and keep the kernel's ARP.

## Which link a frame counts for

Steering ignores frames that fit no link, and two cases made that all of them.

- **Two route servers on one interface.** Neighbours were told apart by MAC, and members have neither's. Now one
  neighbour of each interface takes all strangers. The load cannot be split between two route servers, so the first has it all.
- **A bond.** XDP names the member. Listing members needs netlink, and so the routing lock, which has already been seen to stall the daemon
  for longer than the filter's patience. So a frame from an unknown interface is matched by its destination MAC. That also covers a virtual card with a
  real one beneath it. The test puts the program on a second device with the same MAC, as a bond does; it has not met a real bond.
  Written inline, this second loop passed a new kernel's verifier and took Linux 6.1's past its million instructions. It is a global function, which only such frames call.

## An empty first buffer

mlx5 can give XDP a frame whose first buffer is empty. Growing the buffer with `bpf_xdp_adjust_head` cannot be undone for
a frame that goes on to the host, and reading through a copy needs a second instance of the whole filter for the verifier. Neither
could be tried without the card. So `seawall check` finds the setting that causes it, going by reports of that driver and not by a trial.
