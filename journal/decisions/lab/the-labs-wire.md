# The lab's wire

The lab must give 60 real sites 900,000 flood packets a second, delay by distance, full links and partitions, on one
machine and from user space. The kernel has no netem, and nothing may be left behind or reach the host.

## TAP and not veth

The plan was a veth for each BGP neighbour. A probe had already found two traps there: XDP sees bad TCP checksums until
offload is off, and frames vanish unless the peer has XDP or GRO. Every packet has to pass through user space for its
delay anyway, so a veth would only have added a packet socket at its far end.

A TAP has no far end in the kernel. A `write` runs the site's XDP program in the driver, before any socket buffer exists,
and `XDP_TX` comes back by `read`. That also makes the seal easy to state and to test: every device in every namespace
is TUN, TAP or loopback. We did not build the veth version, so there is no figure for it.

The price is a system call for each packet. In the profile of a 60-site run, the largest entry of the wire's threads was
the product's XDP program at 10%, then waking readers at 9% and task switches at 8%. Nothing else passed 4%, so we did
not try io_uring or AF_XDP. TAP has one trap of its own: `bpf_xdp_adjust_tail` can grow a frame only to the next multiple
of 64 bytes, so the filter never makes a reply longer at the tail.

## Loss from rates, not from a token bucket

At 1:1000 a median site has 44 Mbit/s, and the generator writes in bursts. A bucket would pass whichever of flood and
clients came first after it refilled, which says more about our threads than about a link. So the loss of each link is
worked out ten times a second from the rates offered to it, by the same code as in `model`, and each clean packet draws
against that. The flood that a link would drop is never made: with no steering that was 47% of the mission's.

## What went wrong

| Symptom | Our guess | Cause | Remedy |
| --- | --- | --- | --- |
| `down` took 28 s for 60 sites, and a power cut 0.45 s a site | | Closing a TUN descriptor removes its device and waits for the kernel, one device after another | The devices are persistent, and go with their namespace in one batch: 1.1 s, and 0.05 s |
| The BGP thread took 15% of a core | | It woke for each keepalive, and polled 300 sockets each time | It polls every 20 ms, for 2%. An announcement's time comes from the TCP timestamp of its segment, so it lost no precision |
| 3% of clients never connected | The product dropped their SYNs | Clients with and without timestamps live in two network stacks, and replies to a NAT address that had both went to one | Clients behind one address share a stack |
| Only 81% of the flood was delivered, at a load of 83 on 32 cores | The wire was too slow, and `nice` would help | With `sched_autogroup`, cores are shared out by session and `nice` counts only within one. Each node was a session, so the whole wire weighed as much as one site | The lab weights its own session. The next run, at a load of 100, delivered its flood |
| 96.3% of a regional flood was delivered on a quiet machine | Too few cores | No packet was ever late, so no thread was full. A link got at most 512 packets each time round, and a round took 8 ms or more: 64,000 a second | A link that is behind hurries the round |
| At 1:100 with 12 sites, packets came 63 ms late with no flood at all | | Threads were counted from the flood and the sites, so one carried 3,000 requests a second, at about 90% of a core | Clean demand counts too |
| After a clock jump, restarted gateways never ran a timer again | | Under libfaketime their timers on the monotonic clock were left unarmed | A preloaded library of 80 lines that shifts only the wall clock |

## Nothing left behind

Named namespaces and a cleanup handler leave everything behind after SIGKILL. So the lab is the first process of a PID
namespace, its network namespaces have no names, and its mounts are private: the kernel does the cleaning up. Each node
has a PID namespace too, which makes a power cut exact, whatever its daemon has forked. What remains is one directory
of disks, and a lock tells the next command whether its owner lives.

## Flood at the gateways

The product's counters prove nothing, and the tunnels are sealed. The forge makes each segment's sequence number a
function of its source and IP id, and a packet socket in each gateway's private stack counts the segments that fit. A
clean one fits once in 2^32.

That alone gave 0 for `moves.toml`, where forged segments must hit an open connection's ports several times a second. The
sites did pass them, and the gateway dropped them by sequence number before its stack. So the lab now also counts each
segment that it sends on an open connection, which errs against the product.

## Several machines

Each machine runs the same routing on the same announcements, which they tell each other ten times a second. With one
machine in charge of routes, cutting that one off would have stopped the internet.

At first every machine ran clients, so killing one always left a gap in the history and an invalid run. Now only
witnesses do. The others write each record through, so a kill loses none, and they rejoin.

## 300 sites, and 1:100, on 8 cores

Neither had run. Both turned out to sit at the edge of the machine, where a run either holds or collapses.

A 300-site mesh came up in 22 s on 32 cores, so nothing in it was quadratic. At rest it needs about 7 cores and 26 GB: 0.012 of a core for each
site, which sends and receives nearly 400 small packets a second. On 8 cores, with the older programs, the gateways ended their sessions
while all 300 sites were starting, and the redialling kept the machine full. With the wire below and a newer product it came up in 35 s.
I changed both at once, so I cannot say which mattered more.

A profile of `quiet.toml` at 1:100 gave about 7 cores: gateways 2.25, sites 2.0, the wire 1.25, the lab's clients and application 0.9, controllers 0.6.
Over a quarter of the wire's samples were in waking and being woken, and 7% in `fib_rules_lookup`.

| Change | Why |
| --- | --- |
| A thread for 60 idle sites, not 15, and a nap after every turn that read anything | Each thread woke a thousand times a second, however little it carried |
| One routing rule by socket mark | There had been one rule for each client behind a small MTU, and the kernel walks them in turn |

The next run at 1:100 was valid, with 99.58% on time. The older lab with nearly the same product collapsed after 60 s. But that is one run each, and the
machine later proved to vary: an hour on, an idle site took 0.022 of a core on it, and 300 sites no longer came up.

| Guess | What happened |
| --- | --- |
| Gateways and controllers collapse because each weighs no more than one site | With six times the weight, the older product still did not come up with 300 sites: this time a controller ended its sessions. The one run at 1:100 with that weight collapsed too. Taken back |
| When every host lost power, the wire stood for 1.1 s because a lane had to close a device | Only the main thread closes them now, and it stood for 1.4 s. The log showed that this happens while the nodes start |
| So it is the forks | Starting three nodes a tick cut the worst to 0.65 s. But the clients, which are other processes, were late too, so the whole machine stalls |

## Scenarios that nobody had tuned for

Fifteen scenarios were written from the format alone, with one site, one origin, 1 s timeouts, empty picks and faults on top of each other.
Thirty more were drawn at random. What they broke in the lab:

| Found | Now |
| --- | --- |
| A run never gave its report: with every packet lost, rounding kept a modelled client just short of its timeout for ever | Mended, and the verdict no longer waits over 2 minutes for the model |
| `origin:hottest` and `controller:busiest` were refused, though the format allows them | Accepted |
| The end of a drain that met no controller was dropped, so the site stayed drained | Repeated until it is taken |
| A partition from a region with no nodes was recorded as one from everybody, and excused its target | Not recorded |

In the product they found hangs on a lossy backhaul, where the tunnel lost every repeat of a segment; a refusal whose key stayed claimed;
and several needless refusals and short uses of a small cap. With timeouts of 1 s and 6 s, overloaded or paused sites lose over 5% of
the connections that move. No mesh could keep that promise there, and the check was left as the promise has it.

## Fragments between machines

A full-sized packet and the trunk's label do not fit a 1,500-byte path, and the trunk first left that to IP fragments.
On links that both duplicated and reordered packets, one origin then stopped winning claims about 15 s into a burst, in
three runs of three, with 799 refusals in one. Its etcd lost its quorum too, while small tunnelled packets crossed as usual.

The first guess was a collapse in the mesh's ordered messages. But the replay window drops a duplicate before that code
sees it, so duplicates could not matter there. What the victims shared was their size. The machine's `ReasmFails` stood at
944,349, against at most 27,285 elsewhere: a duplicate fragment that arrives after its packet is whole starts a new
reassembly, which holds memory for 30 s, and the kernel allows 4 MB.

Raising `ipfrag_high_thresh` would change the host, which the lab never does. The trunk now cuts and joins packets
itself, and forgets the oldest unfinished one. The same bursts then gave no refusal. The product's own packets fit
1,500 bytes, so it meets this only on a backhaul with a smaller MTU.

## Towards 300,000 requests a second

On several machines, each packet was a datagram of its own, one thread received them all and handed them to the lanes under a lock, and
one thread read all that a gateway or the clients sent. An origin could not be split over machines.

| Change | Why, and what else was weighed |
| --- | --- |
| Packets for one machine share datagrams as large as the route's MTU | Between virtual machines a datagram may cross a tunnel in user space, which charges by the datagram |
| Their delays are rounded to 4 ms | That fills the datagrams, keeps a connection's order, and is right on average. Sending early with the rest of the delay attached is exact, but reorders a burst that two datagrams split, unless the receiver tracks each sender's clock. The price is that nodes get packets in bunches, which may flatter their batching |
| Each lane has a socket on the same port, and a datagram's first byte picks one | Plain `SO_REUSEPORT` hashes by sender, so one busy pair of machines would meet one thread. Reports and clock readings have a socket of their own, and never wait behind packets |
| The devices of clients, gateways and applications have a queue for each lane | A TUN sends a flow to the queue that last received it, which would be the first for all, so ten BPF instructions hash the flow instead |
| The clients' open connections are listed on a thread of their own | The main thread did it once a second during a flood. With hundreds of thousands that would outlast the second after which a machine counts as lost |

Four labs on one loopback, with clients, sites, gateways and applications apart, carried 2,000 plain requests a second on 4 busy cores. Each row is one run,
and the CPU is that of all lanes and trunk threads, with the nodes' receive paths. The last two rows differ only in how much a datagram holds.

| | Datagrams a request | CPU, µs a request |
| --- | --- | --- |
| A datagram for each packet, and one receiving thread | 16.3 | 689 |
| Lane to lane, in batches, with an MTU of 1,500 | 9.7 | 490 |
| The same with 60,000 | 1.9 | 411 |

A tunnel's own cost is not in those, and no run here was large enough to need the queues.

### What a request costs the wire

The aim was 35 µs. It is missed. The runs below had 4 sites, plain HTTP without keys, 10,000 connections and 4,000 requests a second, which is what
4 cores could carry with the whole mesh on them. The rest of that virtual machine was busy, and an empty system call took 246 ns. Each row is one run.

| | All of the lanes' CPU, µs a request | Of that, the wire's own |
| --- | --- | --- |
| A heap with an allocation for each packet, each written at once, 3 lanes | 214 | not counted apart |
| Packets end to end in one buffer for each 0.5 ms, written in groups, 2 lanes | 183 | 107 |
| The same with turns of 2 ms, not 0.5 | 179 | 105 to 113 |

With TLS and keys at 1,500 requests a second the first two were 380 and 325, and the wire's own part 175. Buffers, grouping and the number of lanes changed
together, but the heap and `malloc` had been 4% of the profile, so most of the gain is in the other two.

We guessed that waking was the cost, and longer turns the cure. They cut task switches from 1.2 to 0.8 a request and saved nothing, so turns stay at 0.5 ms. The cost is by the packet: a
request is 13 writes and 17 reads, and the profile is flat, with no function of ours above 2.3%.

| Share of the lanes' samples | |
| --- | --- |
| TCP input, its ACKs and waking its reader, at clients, application and gateways | 26% |
| The TUN's write and IP input | 23% |
| XDP and UDP input | 16% |
| The lab's own code, with the scan for leaks at 1% | 14% |
| The TUN's read | 13% |
| Sleeping, interrupts, and the clock reads that tell the nodes' time apart | 8% |

So with free user code the wire would still take some 80 µs here. io_uring could save the 30 system calls' entries, about 7 µs, and was not built.
Only fewer packets would do more. A veth between gateway and application would take about a third of them off the wire, but only where the two share a machine, and
the wire could no longer cut them apart. At this rate most packets meet cold caches, so expect less on a machine that does one job, and read it from the report.

### Whose time is a write?

A write to a node's device runs that node's filter and receive path on the lane's thread, and is two fifths of the lanes' time. Reading the thread's
CPU clock is a system call, too dear for each packet. So a turn's writes are grouped by the kind of node and the clock is read round each group, for 2% of the lanes' time.
The whole write is charged to the node, with the TUN's copy standing in for a network card's driver.

### Twelve machines, and the floor

On twelve 8-core virtual machines, with 60 sites and 25,000 keyed TLS requests a second, the wire took 188 µs a request, the clients 99, the application 27 and the recorder 3.
The aim for their sum is 100. At 20,000 and 30,000 a second the wire took 211 and 181, so it is 1.8 cores for its turns and the mesh's own traffic, and 120 µs for each further request.

A profile on one machine put 78% of the lanes' time in the kernel, 49% of the application's and 32% of the clients', who spend another 16% in libcrypto. With those shares,
no fixed cost and all of our own code free, a request would still take about 155 µs. The aim is below what kernel TCP through TUN devices costs on such machines.

Adding the roles up showed something larger. Of 96 cores, 48.7 were idle, 26.9 Seawall's and 8.2 the lab's. The other 12.3, or 490 µs a request, were in no figure.
They are interrupts, stolen time and the tunnels between the machines, which run in user space and charge by the datagram. We cannot yet split them, so the log now gives stolen time apart from the rest.
And datagrams grow with the square of the machines, since each lane sent one to every machine every 4 ms, and one at every turn inside an origin.

| Datagrams a request, at most, worked out from the placement | 12 machines, 25,000/s | 50 machines, 300,000/s |
| --- | --- | --- |
| Each lane by itself | 3.1 | 6.0 |
| A machine's lanes share one delay line | 2.7 | 3.8 |
| And packets inside an origin wait for the next millisecond | 2.0 | 2.0 |

All of a shared line leaves by one socket, whichever lane ships it, because two sockets reach two lanes and would reorder a connection. With few machines there are several
lines, or one lane would receive everything. Rounding to the nearest millisecond would add less delay, but half the packets would leave at once, each lane's in a datagram of its own.

An application and its gateways also got jumbo frames, so that most requests and answers are one packet. Four labs on one loopback, with one lane each and 1,180 requests a second,
gave these counts, in one run each. Their CPU times show no gain and decide nothing: the cores were full, and in later tries the hypervisor took half of them.

| | Backhaul packets a request | Datagrams a request | The wire, µs |
| --- | --- | --- | --- |
| Before | 20.9 | 3.4 | 430 |
| Jumbo frames | 18.8 | 3.2 | 431 |
| And the wait for the next millisecond | 18.4 | 3.0 | 449 |

With three lanes each, one gateway, 1,000 unkeyed requests a second and a core to spare, all three changes together took datagrams from 4.6 a request to 3.0 and backhaul packets from 9.3 to 7.6. The
median wait was the same. The wire took 764 and 757 µs, while sites, gateway and clients, which should not have changed, took 4 to 12% more. Loopback has no tunnel, so we kept the changes for their counts, and their gain in CPU is not shown.

| Not built | Why |
| --- | --- |
| Turns of 2 ms | They would save most of the fixed cost. But Seawall works in turns of 0.5 ms, so packets in larger bunches would spare it three wakings in four, and flatter it |
| A veth between gateway and application | It needs both on one machine. The application's TCP input would then run on the gateway's threads, and be counted as Seawall's |
| Segmentation offload for the mesh's trains | The controllers send 18 MB/s in all, half a packet for each request. The rest are mostly lone packets, and loss must still be drawn for each |
| Packet or AF_XDP rings on veth | They save the entries to the kernel, a few percent. A packet's buffer and its TCP input remain, and those are the cost |
| Checking only some handshakes' signatures | Perhaps 5 µs, and the clients would no longer notice a wrong one |
| Clients on the machine of their usual site | It would save a crossing, until the first attack moves them |

## Removing a gateway

The manual says to stop a gateway before deleting it, and one with quiet clients drains for up to 12 minutes. A scenario would end first, and never
test the change of voters. So the lab's operator sends the second SIGTERM after 30 s, and the quiet connections are reset.

Each machine cannot run `init` for itself, since a gateway that is added back gets a new key. The first machine keeps the connections on which it
handed out the profiles, and sends them again after each edit.

## Which limits to scale

The lab used to give the flow table twice the peak and 500,000 more, and left `max_connections` at a million, so no run could fill either. Both are now
the defaults divided by the scale. The budgets for probes were constants, which at 1:1000 reached every connection a thousand times sooner than at
full size. They now follow `max_connections`.

Limits on one address were left alone. A merchant's rate is scaled, but a NAT address has its hundred clients and a bot its own rate at every scale. At 1:1000
a merchant sends 14 requests a second and a NAT address about 8, and a scaled limit of 2 handshakes a second would only refuse the NAT.
