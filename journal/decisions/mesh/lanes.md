# Many senders and receivers under one session

## The problem

A node had one socket, and one packet counter for each peer, so one thread had to seal and open every packet. A profile of a keyed request put
that thread on its path five times. A gateway of up to 254 processes cannot make each a node either: 80 shards and 300 sites would be 24,000 sessions for
one gateway, and 480,000 pings a second.

## Keys

A shard parses clients' bytes, so it should hold no key but its own. Its successor counts from zero again, and must not open its packets.

| Option | Outcome |
| --- | --- |
| One key, and a range of counters for each lane | Every shard could read and forge all the others' traffic |
| A secret for each receiving lane, from which senders derive theirs | Each sender needs every receiver's secret, which is the same fault |
| A secret for each shard, and the peer derives from the root | Works towards a site, whose threads may hold the root. It fails between two shards, as a detour needs |
| Ask the supervisor on first use | Loses or delays the first packets of every pair |
| **The main lane derives a secret for each pair, from both lanes and both generations** | Chosen. One HMAC a pair: 640 for a new session at 80 shards and 8 threads |

A peer's generations arrive as a message, and only rises are taken, so not even a lying peer can bring a key back into use.

## Telling the lanes

Sending path changes to each shard would cost shards times sites in wake-ups. So peers and paths are in one table that lanes map read-only, and each lane's
secrets in a table of its own. Entries are seqlocks whose readers give up instead of spinning, since the writer may be frozen. A lane looks at an entry only when it uses that peer.
`LaneTest.IdleLanesNeitherSendNorWake…` pins that. The price is that loss is now measured on the main lanes' packets alone, about ten to fifty a second.

The replay window fell from 65,536 packets to 8,192. Two windows for each of 2,400 channels would have been 38 MB in every shard.

A node also has a session with itself. That gave shards reliable messages to their own voter and supervisor with no second mechanism.

## One port

A two-instruction reuseport program returns the header's second byte as the socket's number. Three things had to be found out from how the kernel does that.

- The number is the order of binding, and closing a socket renumbers the rest. So the main process keeps them all for good.
- A second gateway of the same user would join the group without an error. So the first socket binds without `SO_REUSEPORT`, and sets it afterwards.
- Receive offload merges a peer's packets before the program runs, and one socket would get those of several lanes. It is off, and a sender's trains keep to one lane.

`bench-mesh`, two runs each in turn on an 8-core AMD EPYC virtual machine, gives what lanes and the loss of that offload cost together. One thread gains nothing from them.

| µs a packet, both ends | Before | With lanes |
| --- | --- | --- |
| One at a time | 11.0; 11.8 | 11.7; 11.4 |
| A payment's mix, in bursts of 8 | 3.1; 3.4 | 2.9; 3.4 |
| The same in bursts of 64 | 2.3; 2.7 | 2.9; 2.9 |
| Large bodies, in bursts of 64 | 3.6; 3.8 | 3.3; 4.6 |

## What a dead shard leaves

| Need | Option | Outcome |
| --- | --- | --- |
| No replay reopens its flows | Cookie keys for each start of a shard | The filter would need 32 × 254 pairs of keys |
| | Rotate the gateway's keys at each death | There are two, and a new one signs only after 5 s, in which that shard could take nobody |
| | Report spent cookies to the supervisor | Loses the last batch, unless each connection waits for it before it is read |
| | A shared hash table | Its size is fixed in advance, and scattered writes touch every page |
| | **Append 8 bytes to a file in memory, before the segment goes in** | Chosen. One system call a connection, and the successor rebuilds its set from it |
| Its clients are reset | Publish its flows as a run that has ended | Sites keep eight runs of a gateway, so many deaths at once would push out each other's flows, and real runs' keys |
| | **Give the list to the successor, which probes and resets** | Chosen. No change at the sites, and flows leave the tables as soon as clients confirm |

None of the losers was built.

`TCP_REPAIR` needs `CAP_NET_ADMIN`, and a shard has none. It has it all the same in a network namespace that belongs to a user namespace of its own user. Making a socket there
still needs `setns`, which asks for a capability in the caller's own user namespace too. So one thread enters at the start and stays, and makes sockets 32 at a time.

## In the lab

On time, with seed 1 unless others are given, one run each. Other parts changed between the columns too, so they bound the effect and do not isolate it. No promise was broken.

| | Before | With lanes, and one shard's end | With shards and the sites' threads |
| --- | --- | --- | --- |
| `mission` | 99.1% | 98.9% | 98.9% |
| `moves` | 98.8% | 98.9% | 98.6% |
| `faults-partitions` | 95.6% | 96.0% | 95.2% |
| `faults-handshakes`, seed 1 | 60.8, 60.5 and 56.9% | 58.9 and 54.0% | 57.6% |
| The same, seeds 2 and 3 | 57.3 and 63.4% | 52.3 and 56.1% | 60.5% for seed 2 |

The middle column of `faults-handshakes` looked like a loss of six points. But it ran on one machine and most of the first on another, and the old programs scored 56.9% on that one.

## Versions

Four protocols each dropped a message of another version in silence, and so did the transport. Now the handshake's header, which no release may change, has a range of formats and 64 capability
bits. Both go into the exported secret, so a changed header breaks the session. A listener with no common format answers with its own range, so that both ends can say what is wrong.

Taking the version byte off the ledger's messages broke every keyed request, because one file counted the header's bytes for itself. It now takes the size from the header's parts.
