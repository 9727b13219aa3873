# One order of sources

## The problem

Admission had grown five queues, a siege, five manners of connection and 67 constants, each added for one failing run. They
still failed on inputs that nobody had tried. Five new merchants at 93% load, with no attacker, had four of their addresses
banned. Ten addresses that behaved for 35 s then took 63% of the origins' work. One address could hold every socket. And all
of it sat on one thread that saw every request.

The earlier entries ([bots](telling-bots-from-merchants.md), [door](cap-shares-and-door.md)) describe what this replaced. The loans and stakes of the second still hold.

## The design

Each source has one number, its *weight*: its use in the last 4 s beyond its history, in doublings. Shards count demand by
weight. That histogram is all that the supervisor and the other gateways need. It says which weights fit into the mesh, which
origin has room *for a given request*, and whether the door should close. A wrong weight only moves a source back in the queue.

| Rival | Why not |
| --- | --- |
| Equal turns by source | A merchant would get what one idle client gets |
| A water level for each source (max-min) | On paper: 124 spare requests a second among 30 bots and 3 new merchants leaves each merchant 4 of its 14 |
| A table in each shard alone | A bot that opens ten connections a second visits each of 80 shards once in 8 s, and is light everywhere |
| Sketches added up by the supervisor | A megabyte for each shard, ten times a second. A list of the sources seen in the tick is 150 entries |

So the supervisor writes one table of fixed size from the shards' lists, and shards only read it.

## What each step gained

All on virtual time, with the lab's schedule at 1:1000 against the real shards, supervisors and choice of gateway. A run of
180 s takes under a second. Figures are on time, over two to six seeds, and each row includes those above it.

| Step | `bots` | Bots' share | `merchants` |
| --- | --- | --- | --- |
| Rate beyond history, and a first request counts as 8 | 82.7% | 23% | 91.7% |
| A request sent without a pause counts as 4, and handshakes count only against a source that does not reuse them | 99.3% | 12% | 98.0% |
| During an attack, a heavy source that never pauses is tried with a refusal | 99.9% | 4% | |
| Weights far beyond what fits are refused unless the gateway is in a lull | | | +0.8 |
| A young gateway does not scale up the history of handshakes | | | +0.8 |

The first row repeated a lesson that we had already written down: our own queue slows a closed loop until it is light. Two hundred bots at
two requests a second each were all within the free allowance.

In the second row we expected every bot to be found out within 20 s. The grants by weight showed 50 a second going to unmarked bots to the very
end. As the others were found, about 17 connections were left that fitted into the spare capacity. They were never refused, so they never ignored a refusal.
The trial in the third row then hit clean clients with a backlog: five `slow_down` in one real run. It is now made only while the mesh is over 90% without the flooders.

Charging for every handshake has a trap. A refused merchant retries on new connections, grows heavier, and is refused for good. Charging only for
served ones let one-shot bots fall to the merchants' weight whenever they were refused. At 1:50 a fixed price failed as well (merchants 74% on time),
since a merchant's rate grows with the scale and a bot's does not. Sources that do not reuse their connections therefore rank behind all that do: 99.4% at 1:100.

History first stood still only for heavy sources while the mesh was full. A gateway that started under attack then took the bots
for its regulars within two seconds. Now the history's clock itself stops.

On real packets `merchants` then scored 95.8 and 97.2%, on four saturated cores. Light requests took 130 ms longer to reach the application while bots filled the
spare capacity, because a sliding window that is always full has no slack for a bunch. With the model's delays raised to match:

| Remedy, by itself | `merchants` |
| --- | --- |
| None | 96.8% |
| A stricter pace for heavy sources | 97.1 to 97.4% |
| Less balancing between origins while the mesh is full | 97.0% |
| Refuse churners above 80% of the permits | 97.6% |
| Churners leave the last 4 permits of 60 free (chosen, as half the root of the light demand) | 97.9% |

With that, and a shorter rest after probes, the real run scored 99.2%.

## Excess demand

| Change, by itself | `over-cap` on virtual time, where 87.1% is the most that the caps allow |
| --- | --- |
| None | 81.0% |
| A pace for light requests too | 81.0% |
| First requests wait behind open connections | 82.2%. But new connections fell from 99.9 to 97.6% on time in `quiet`, so it applies only under excess |
| The newest request goes first | +0.4 |
| Light requests wait 1.5 s instead of 0.6 | -0.9: a busy connection's next request waits behind them |
| The door aims at a third of the reserve | +0.1, and spans of 93% of the cap as demand fell. It aims at 0.7 |

On real packets at 60 sites, 149 refusals then came later than 2 s. Only the front of each queue was checked against its deadline, and a guest from another origin, which has less time
left, stood behind. Queues are now in the order of deadlines, and no detour begins with under 0.6 s left. Strict priority also starved heavy requests at 88% load, so one that fits the mesh
goes first in its last 0.6 s. A second of needless SYN refusals, 25 s after an origin returned, was not the door's at all: sites forgot a dead run to make room, were offered it again, and overfilled their tables.

The price of short waits is that more newcomers get 503 after their handshake: 15% as many as are reset at the SYN, where waits of 5 s had kept it under 1%.

Five origins of three gateways stay 8 to 12 points under their best. Near full, whichever gateway has room gets all newcomers for a moment. We tried damping
that, and closing all doors together, and neither helped.

## Bans

No rate tells a bot from a merchant: at full size one sends 14,000 a second. Nor does coming back at once, since a pool that reuses its
last free connection always has a request ready. What a pool does not do is keep *all* its connections spinning on refusals, because it was
sized for answers. So a ban takes 20 ignored refusals a second for each connection that the source has had open at once. Distant bots never
reach that, and need not: a refusal costs no permit and no claim.

## Handshakes

The first version refused heavy sources outright once work was late, and let one weight back every 4 s. After a stall in a rush of connections
that shut NAT addresses out for a minute. Churners' handshakes now have a rate, which halves when work waits 50 ms and doubles in 5 s.

Ten addresses that made 334 handshakes a second then left clients 99.5% on time, but 122 of their SYNs were refused. The sites' flow tables were full: a closed
connection keeps its entry for a second or two, and a refused one kept it for 22 s. Gateways now count the first, and sites drop the second at the reset.
