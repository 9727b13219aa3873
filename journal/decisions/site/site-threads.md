# A site forwards on a thread for each receive queue

## The problem

One thread read one ring, sealed each packet and made a system call for each reply, between the rules and the lease. A site that drew 7% of the mission's clients was full.

`bench-site` runs the site's own filter and threads between a TAP device and six gateways that echo, with 4 million flows known and 600,000 active. It counts both
directions. Clients and gateways share the same eight cores and take about 45% of them, so its rate is a floor.

## Which thread

| Option | Outcome |
| --- | --- |
| The card's own queue number | No contention on a ring. But a gateway would have to remember each flow's thread, a reply by a stand-in site has none, and two uplinks can put one flow in different queues |
| **A hash of the flow, in XDP** | Chosen. Both ends can compute it, so each thread keeps its recent flows and return paths to itself |

The same hash picks the shard, and both take ranges of it instead of remainders. So a thread talks to its own few shards, and their packets share datagrams. We expected
the number of shards to matter. With 64 for each gateway in place of 11 the rate was 1.06 million against 1.10.

## The directory

| Option | Outcome |
| --- | --- |
| A part for each thread, fed by messages | Each update would wake idle threads, at every site |
| The gateway's slot in the filter's flow table | Two runs may claim the same ports, which the cookie settles, so the directory is needed anyway |
| **One copy, and a mutex for each thread that the writer takes all of** | Chosen. A thread holds its own for one lookup. A site gets about 1,000 updates a second |

Neither loser was built. With every core busy, the main thread's longest wait in 5 s was 10 to 16 ms, and 0.4 ms with cores to spare. The lease has 1.7 s.

## The way out

`experiment-reply-paths`: one 654-byte frame into a veth, the median of five runs on an 8-core AMD EPYC virtual machine.

| | µs |
| --- | --- |
| A raw IP socket, one a call, as before | 4.02 |
| The same in batches of 32 | 4.10 |
| `AF_PACKET`, one a call | 2.65 |
| **`AF_PACKET`, in batches** | 2.34 |
| The same past the qdisc | 2.05 |
| `AF_XDP`, copying | 1.36 |

Most of the gain is from skipping the route lookup, by writing the Ethernet header that the request came with. `AF_XDP` is cheaper still, by about an eighth of a thread's time
for a packet. It was left out because a card's queue takes one such socket: a restarting site runs two processes side by side, so the other path would have to stay as well. Passing
the qdisc would lose a burst when the card's ring is full. A link whose router has been silent for a second goes back to the raw socket, and so to the kernel's ARP.

## What each change gained

On an 8-core AMD EPYC virtual machine. Each figure is one run of 5 s, and repeats differ by up to a fifth. No run lost a packet.

| | Packets/s | A thread's µs for a packet |
| --- | --- | --- |
| One thread, and a raw socket | 229,000 | 4.0 |
| One thread, and frames in batches | 279,000; 340,000 | 3.4; 2.8 |
| Four threads | 1.04 million | 3.4 |
| Eight threads, and a raw socket | 1.03; 1.04 million | 4.1; 4.2 |
| **Eight threads, and frames in batches** | 1.10; 1.12; 1.37 million | 3.8; 3.6; 3.0 |
| The same, prefetching each flow's place among the recent ones | 1.08; 1.32 million | 3.7; 3.1 |

The prefetch gained nothing that we could see, and was dropped. The first row stands in for the old design, which cannot run this benchmark. It is well above the 90,000 that a profile had
suggested. From four threads on the eight cores are full, clients and gateways included. In a profile on two cores, 54% of a thread's time was in the kernel, 12% in the cipher and 14% in
the directory and the recent flows.

## A mistake

The threads' loops ended after their first turn. A loop that runs in turns takes its watches off while it sleeps, and every earlier loop had a timer that kept it alive. A thread that must cost nothing when idle has none.
