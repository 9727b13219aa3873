# What the lab models, and how closely

A result from the lab is only as good as its stand-in for the internet. [The lab's page](../../../docs/lab/README.md) gives the outline.
This entry records each approximation as it stood in 0.4.0, for anyone who must decide whether a result would carry over to real networks.

## The network

| Part | How it behaves |
| --- | --- |
| Announcements | Learnt only from BGP sessions with each site's BIRD, with a 3 s hold time. BGP is never lost on a full link |
| Flowspec | With a `flowspec_share` above 0, every transit accepts the sites' rules. Those that enforce them match each packet, clean or not, before the link. A policer gives its packets an equal chance, as a full link does. A session that passes `flowspec_rules` has none enforced |
| Several machines at a site | Each has a session with each neighbour, whose router passes on the shortest path and hashes addresses and ports over the machines that announce it. The hash is not consistent. The site's filter capacity is that of those machines |
| Routes | Each network follows a change after its own delay, and until then sends to the old site, dead or alive |
| Delay | Light in fibre on a path a quarter longer than the great circle, plus 1 ms, in steps of 0.5 ms. None inside an origin |
| Packet sizes | 1,500 bytes, and 9,000 between an application and its gateways |
| Full links | A link has a limit in bits, and a site in bits and packets. Past one, every packet towards the site has the same chance, worked out ten times a second. Nothing queues, and the way out is never full |
| The flood | What a full link would drop is not made. It has the addresses, TTL and TCP options of the clients. SYN, SYN-ACK, RST and FIN stay bare unless the mean size needs more |
| Flood at gateways | Segments that the lab finds again in a shard's kernel TCP, plus all that hit the addresses and ports of an open connection, since a gateway may drop those unseen. It misses guessed cookies, which stay in user space and are at most one in 2 million forged ACKs. On several machines, each knows only its own clients' connections |
| Small MTUs | A packet over 1,280 bytes towards such a client draws an ICMP error, which goes to the anycast address by the client's route |
| Flips | Odd and even packets of such a client go to two sites |
| `backhaul_shared` | What a site receives on the backhaul suffers its fullest link's loss. It adds no load, since rule rates are not scaled |
| sFlow | Each neighbour sends interface counters once a second, a second late. Sent counts have 3% noise; discards have 10%, and a bias of up to 10% |
| Peacetime | The planner runs on virtual time, with clients that fill links as much as they will in the run. The mesh gets its plan by `seawall steering import` |

| Addresses | Use |
| --- | --- |
| 203.0.113.10 | The service |
| 240.0.0.0/5 | Source networks. A program under `exec` has its network's last address |
| 10.0.0.0/8 | The backhaul |
| 172.16.0.0/12 | A /31 for each BGP session |
| 198.18.0.0/16 | Sources of rule probes |
| 100.64.0.0/10, 248.0.0.0/6 | What churned rules cover |
| 2002::/16 | With IPv6, the twins of these |

## Clients and the application

Both run in worker processes, each within 20,000 descriptors.

| | |
| --- | --- |
| The schedule | Is made in parts of at most 4,096 connections, three to a worker. The seed and the number of witnesses fix it |
| Clients | Are kernel TCP sockets. A worker wakes every 1 to 4 ms, the less often the more workers its machine has, and that time counts in a request's wait. Retries wait while a worker has 6,000 spare connections |
| TLS | The lab's own TLS 1.3 client makes a full handshake with X25519, and checks the certificate, the signature and every record. It never resumes a session |
| A merchant | Has one worker for each 4,000 requests/s, each with up to 12,000 connections |
| Bots | Have up to 8 workers on a machine, each with 6,000 connections. Past that, the oldest close |
| The application | Has one worker for each 15,000 requests that its cap could leave in progress, and at most 64. Under load it reads and answers once a millisecond. It knows a try by its `traceparent` field |

## Events

| Event | What the lab does |
| --- | --- |
| `kill`, `pause` | Signals the node's main process alone. Killing an origin also stops its application |
| `power_off` | Unplugs the host, then destroys it with its processes, devices and `/run/seawall`. Writes that were never synced survive. The sessions of a `machine` end 1 s later, as BFD would end them; a `site` waits for the hold time |
| `disk = "old"` | Freezes the host for a moment, 20 s before, and copies its disk. For `busiest`, `hottest` and `leader` that is every node of the kind. `do` takes the copy at once and waits the 20 s |
| `partition` | Drops backhaul packets. Without `from`, nodes that are cut off together still reach each other. The console is never cut off |
| `degrade` | Adds the loss and the delay in each direction |
| `drain` | `seawall drain --force` for a site or one of its machines, repeated until the controllers take it, and SIGTERM for any other node |
| `remove` | SIGTERM, and a second one after 30 s or half of `for_s`, whichever is less. Then it deletes the gateway from `mesh.toml`, runs `init`, and reloads every node, controllers first. An origin goes with its last gateway |
| `clock` | Shifts the wall clock at once, through a preloaded library. It does not reach etcd, which bypasses the C library |
| `slow_disk` | Delays `fsync` and `fdatasync` through the same library, so it does not reach etcd either. The judge still counts the node as in order |

Faults may overlap: a node runs again when the last one that keeps it down is undone. Nodes start at up to 30 a second, sites last.
A node that ends by itself is recorded as a crash and restarted after a second.

`busiest` counts the connections in the clients' kernels for sites,
and open descriptors for other nodes, where `hottest` means the same.

## On several machines

- The clients' machines are the witnesses. They share the rule changes too, and probe their own sites, so promise 2 is
  judged only at sites that share a machine with clients.
- Without `--place`, every machine is a witness, or the first `--witnesses N`. Whole origins, controllers and sites are then dealt to the
  machines in turn, in that order, beginning with machine `N`, or 0.
- Each makes the flood of its own sites. Client, backhaul and announcement traffic crosses on the UDP port, and so do a site's
  answers to packets forged from a client's address. The first machine hands the mesh's throwaway keys to the others on the same TCP
  port, in the clear, so use a network that you trust.
- After the run the machines exchange records on that TCP port, and each witness judges its own clients. Leave every
  `node` running until it ends. One that finds another gone for 45 s goes on without it, and exits with 3.
- Packets share datagrams as large as the route's MTU, so a large MTU saves much CPU. To fill them, delays between machines
  are rounded to 4 ms, which is right on average. A packet with no delay, as inside an origin, waits for the next millisecond.
  With over 32 machines both steps are twice as long.
- `--real-delay` adds only that wait to the backhaul between machines, for a network that has its own.
- Each machine measures its clock against the first one's every 2 s, and the report gives the bound on the error.
- The first machine records one that is silent for 1 s as without power, whether it is or has been cut off. After 3 s
  its sites' routes go. Keep the witnesses running and connected to each other.
- Any other machine may lose power. Give it `--disks DIR`, where the nodes' disks outlive the lab, and start the same command
  again a few seconds later: it rejoins the run. It writes each record through to `--out`, which must lose nothing, and its
  monotonic clock must run on. That suits a harness that kills programs and drops unsynced writes under `DIR`, but not a reboot.
- The policy is `planner` or `static`. `busiest` goes by expected clients for sites, and by index for other nodes.

## CPU time

Every 5 s each machine records its idle time, and for each role the CPU time, the busiest thread and the time spent waiting for a core.

| Role | What counts |
| --- | --- |
| `site`, `gateway`, `controller` | Everything on their hosts, with BIRD and etcd. Also the wire's writes to their devices, which run their XDP program and their kernel's receive path |
| `clients`, `application`, `recorder` | The lab's threads and processes for those. Bots count as clients |
| `wire` | Reading every device, with the sites' answers to a flood; delays, the scan for leaks, the trunk, and writes to clients and applications with the TCP input under them. Its busiest thread includes what it does for others |
| `flood` | Making the flood's packets |
| `other` | Routing, BGP, rule changes, probes and the operator's commands |

A process that ends loses its last few seconds. `logs/lab.log` also gives the cores that a hypervisor has `stolen`, and those used `outside the lab`: by
interrupts, other programs or a tunnel between machines. The report counts neither.
