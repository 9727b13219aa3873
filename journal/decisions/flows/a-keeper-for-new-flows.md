# Tell a new flow at once to one keeper, and to the rest in batches

## The problem

A gateway sends nothing on a connection until its flow would outlive the gateway. So it told all 90 other nodes every 9 ms, which is 8,000 datagrams a second and their acks.
Every site and gateway received 2,700 updates a second, each with ten changes.

`bench-slice` shows this cost on one machine: one real gateway and one real site, among puppets that send what the rest of the full-size mesh would.
The gateway's own 444 connections a second are real handshakes. It has no requests, rules or controllers.

## Options

| Option | Why not |
| --- | --- |
| Five updates a second to all, and hold the first reply | Adds 100 ms to every new connection |
| The same, without holding | A crash would leave 200 ms of flows known only to the handshake's site. If that died too, a waiting client would never be reset |
| At once to the handshake's site | That site knows the flow by its cookie already, so it would be 450 updates a second for nothing |
| A keeper, whose copy the others fetch whole after a crash | It needs no new message, but each crash would move 90 snapshots of 2 MB, at the worst moment |
| **A keeper, which keeps the last 3 s of updates** | Chosen |

Only the last was built. The keeper is a gateway at another origin that is reachable and has little backlog. Without one, everybody is told at once, as before.
The others get a batch every 2.5 ms for each subscriber, after a burst of 16. One also goes before each beacon: a site resets an unknown client only while it has caught up with
all 30 beacons, and that would otherwise almost never be so.

When a run falls silent, its keeper offers its copy as any node does. A subscriber says how far it has come, and gets only the rest. A node of 0.5.0 neither says nor heeds that, so a snapshot goes instead.

## Gain

The main thread's share of a core, in two windows of each of three alternating runs, on four cores of a busy virtual machine.

| | Gateway | Site |
| --- | --- | --- |
| Before | 26.2 to 29.4% | 7.0 to 8.2% |
| With the keeper | 21.8 to 24.5% | 5.6 to 6.4% |
| And [news in sums](../admission/news-in-sums.md) | 12.3 to 14.2% | 5.5 to 6.8% |

At full size a point is 1 µs a request at gateways, and 2 at sites. The second row includes a small fix: each opened flow had walked all 30 runs in search of an ended one, which was 2 and 4% of the threads.

An earlier study, at 102 gateways and 300 sites, had found that fewer updates nearly halve the gateway's thread. At this size they save a fifth.

## Cost

Under load, a client whose route moves within about 200 ms of its handshake must retransmit once. That is worked out, and was not measured.
A gateway and its keeper, at two origins, that die within a second leave those flows to the handshake's site and the gateway's disk.

## Lists of regulars

While gateways turn connections away, each sends sites up to 50,000 regulars. A site hashed all 1.5 million again for each list that came, and held the forwarding threads' lock meanwhile.
It now takes no lock, and rests for 4 µs a prefix. With `--regulars 50000`, its thread took 11.3 to 14.1% before and 6.2 to 8.2% after, in two runs each. The later build had other changes to sites as well.
A gateway also sends a long list less often, down to once a minute at full size. The puppets do not, so that gain is not in these figures. A new regular may wait that long to pass a closed door.

## What stands in the way

Every site still applies all 27,000 changes a second. After this change, three functions that wait for memory were over a third of its thread: the filter's table and the directory's two.
A partial directory would avoid that, but promise 5 would then depend on predicting routes.
