# The full-size run

`scenarios/full-size.toml` at `--scale 1 --flood-scale 100` is 300,000 keyed requests a second over 4 million connections. The best run before this entry
carried a fifth of that, with no flood and no fault.

## One machine is full at 40,000 a second

On an idle 32-core virtual machine, `quiet.toml` with 6 sites, 3 gateways, 40,000 requests a second and 520,000 connections left 1.3 cores idle: gateways 11.3, sites 4.1,
clients 7.4 and the wire 5.5. At 60,000 a second it was overloaded. Neither run reached its verdict within the 150 s that I gave it.

That leaves a question which only several machines can answer. At full size each of 15 gateways carries 20,000 requests a second and 267,000 connections, and votes on 60,000 keys a second.
**Does that fit an 8-core machine, beside the lab's wire and the network between machines?** Three gateways at 60,000 a second have the same load each, and need ten machines.

## Ten machines: a full-size gateway does not fit

Three gateways with 11 shards each, 60 sites on six machines with the clients, and 60,000 requests a second. The flood began at 20 s.

| Run | Result |
| --- | --- |
| 1 | The clients needed 85 s to connect, and I had left 70. A gateway takes about 7,000 new connections a second |
| 2 | 35 to 50% on time from 8 s on. I had left tcmalloc off the machines, so it does not count |
| 3 | 35 to 52% on time from 8 s on, with tcmalloc |

Each gateway's machine was full: 5.1 to 6.0 cores for the gateway, 0.5 for the wire, 0.9 for interrupts and the tunnel between machines, and 0.2 to 2.5 stolen by the hypervisor.
Late shards then used only 82% of the cap, which is less than the demand. So the gateways shut their doors and moved clients away, and those came back with handshakes.

The next question is **what else gives way when gateways have room**, with 15 of them and millions of connections. Half of the full size asks that on 34 machines.

## Half size on 34 machines

150,000 requests a second, 2 million connections and all the scenario's events. The run was valid and answered 99.7%, but only 86.2% were on time, and it broke promises 2, 3 and 5.
Gateways took 364 µs a request, sites 159 and the lab 294. Most of the damage had causes in the lab.

| Seen | Cause |
| --- | --- |
| Steering withdrew a site at 6 s, before any flood, and later left a tenth of the clients at a site that they alone filled 2.7 times | With the flood and links scaled down 100 times more than the clients, clean traffic fills links. The peacetime plan was shaped for a world in which it does not |
| That site was short of CPU with most of its machine idle | A site forwards on a thread for each receive queue, and the lab's devices had one |
| A machine counted as lost at 220 s | The lab's main thread was deleting a gateway's 12 GB disk |
| Two gateways refused requests all through | The hypervisor stole 2 to 4.6 of their 8 cores |

With those mended, the question is **whether the mesh carries the full load at all**. Fifteen gateways cannot on these machines, so the first try has 30, on 62 machines.

## Full size on 62 machines

28 machines had clients and sites, 30 a gateway each, 3 the applications and 1 the controllers. All 4 million connections opened in 50 s, and the gateways took 275,000 requests a second
with no refusal and 3.1 to 4.4 cores each. But only 86% were on time before the flood, and 35 to 70% under it. I stopped it at 170 s.

| Seen | Cause |
| --- | --- |
| One site lost its lease 23 times, and rule writes waited up to 10 s for it | The hypervisor stole 3.8 cores of its machine. The lab outweighs a node 28 times, which suits 70 nodes on a machine, and left its two sites nothing |
| The machines of sites were 97% busy under the flood, as measured from outside | Sites took 2 cores, the wire 1.5, clients 0.75, and the tunnels between machines 1.5. Gateways added 1.1 million nudges a second |
| Both lanes of one machine were full | Lanes were counted by a site's capacity, and steering had brought a small site many clients |

The same question goes to 78 machines, with 44 for clients and sites, and half as many datagrams between each pair.

That run was void from its first second. The 1,760 writers of rule changes had used up the operator's connections, so the lab's own command to start steering was refused. It did show that
more machines do not buy idle cores under a flood: nudges rose to 4.3 million a second, the lab's sockets overflowed, and sites lost their leases.

So the next run leaves the flood out, and asks **whether the full load and the faults alone are carried**, on 70 machines.

## Nudges collapse the mesh

Without any flood, that run was 92 to 95% on time for 20 s, and then fell to 16% and stayed there. The network between the machines was sound: its round trips were at most 155 ms.

One or two machines that had cores stolen began to lose packets. Gateways nudged those sites' clients through all other sites, which filled more machines, whose clients were then nudged too.
At the end 3.8 million of 4 million connections were doubted, and gateways sent 8.2 million nudges and 3.3 million probes a second, beside 2.2 million other packets.
The only limit had been 10 packets a second for each connection. Small runs cannot show this, since at 1:1000 that is a thousandth of the packets on the same cores.

The rate is now congestion controlled, in `HelpRate`. The next run asks the same question again.
