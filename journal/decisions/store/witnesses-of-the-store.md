# The gateways witness the store, so that a majority can resume it

## The problem

All three controllers restarted and one never came back. The other two waited for ever, by [design](etcd-behind-the-mesh.md#old-disks): one of them might have
an old disk, and the other might lack the last write. A site and three gateways then restarted, found no quorum to catch up from, and no site announced.

The two cannot settle this between them. Somebody else has to remember how far the store had come, and on disk, because the usual cause is a power cut.

## What to remember

| Option | Outcome |
| --- | --- |
| Ordinary etcd, and a rule against restoring disks | Not built. A controller cannot tell that the rule was broken, and a snapshot of a virtual machine breaks it unasked |
| The newest released rule version, which gateways know already | Not built. It says nothing of drains or of the ledger's roster, and each later user of the store would need a witness of its own. It can also be compared only once etcd runs, and by then the stale pair has a higher Raft term than the good disk |
| Each controller's position, reported in the background | Not built, though it was the favourite for a while: it costs a write nothing, and with disks shown to be good the rest is plain Raft. But the test that we already had defeats it: copy a disk, write once, kill everything at once |
| A mark sent alongside the write, to save the round trip | Not built. After a crash the mark may be of a write that never committed, and under a busy feed it always is. The store would never resume |
| The committed position in Raft's log, which half of the gateways sync before the write counts | Chosen |

A position can be compared with the end of a write-ahead log before etcd starts, and `Store::write` is the one place through which every user goes. None of them changed.
Writes need half of the gateways and testimony a majority. The two always meet, and a mesh of two equal origins stays witnessed with one of them down.

A gateway's disk proves only a lower bound. An empty one must abstain, or it passes for "nothing was written". An old one cannot be told from a good one, but then two disks have gone back, and the store promises to survive one.

## How to resume

This is how 0.2.0 did it. [Epochs](store-epochs.md) have replaced it.

Forcing the longest log, as the operator would, was tempting. It also works when the membership is half changed. But a store of one member can commit alone, so two
could be forced at once, and preventing that takes a round of promises at the gateways: a second consensus. The majority instead starts from its disks as it does when all are present.
With good disks that is plain Raft, and is safe whatever the gateways say.

"Absent" may mean paused or cut off, which took three more rules. Spin finds a loss without either of the first two.

1. **The absent are not heard.** Otherwise a laggard that wakes is elected by the old disk's vote, beside the member that has the write.
2. **Late witnesses prove nothing.** A leader commits, freezes, and has its write witnessed after the others have taken testimony. So a write that takes over 2 s also needs a
   quorum read, and testimony is taken 3 s into a stall.
3. **The absent lose their members before any term is taken.** One may have applied a write that was never witnessed and is now gone. Raft takes a follower's word for what it has
   committed, so it would never repair that. A removed member's etcd exits, and its controller joins afresh.

At first both resuming controllers removed the absent one. Raft dropped one change, its call timed out, and one resumption in three took 3 s longer. Now only the first does.

## Hiding the wait

At first the leader sent its mark after the commit, so a write took two round trips between regions instead of one. The rules' delay at p99 rose from 563 ms to 679.

| Option | Outcome |
| --- | --- |
| Send rules to the sites at the commit, and wait only to acknowledge | Not built. A site enforces on arrival, so a write that is then lost would leave two versions with one number |
| Count the gateways of the leader's own origin as enough | Not built. Testimony would need every origin, and the leader's is the one most likely to be down |
| Do without witnesses when all three controllers have the write | Not built. It waits for the farthest, and a controller that rejoins wipes its copy |
| Let the gateways see the commit for themselves | Chosen |

A write is committed when a majority of logs have it, and etcd only tells the followers so a trip later. So each controller follows its own write-ahead log, syncs it, and sends
its end to the gateways, which take the position that the leader and enough others hold. Gateways beside the nearest follower then answer just as that follower does, and those beside the leader
hear of it with the leader. The model is as it was: there, too, a gateway may keep a mark as soon as the write is in two logs. The leader's own mark still follows, so a lost datagram costs only the old wait.

`quiet.toml` at 50,000 changes a second on a million rules, for 2 minutes on 8 cores, with the two programs in turn:

| | p99, ms | At most, ms |
| --- | --- | --- |
| The leader's mark alone | 693; 639 | 737; 705 |
| With the controllers' positions | 576; 412 | 638; 666 |

## What is left open

With fewer than half of the gateways up, a write cannot be witnessed. At first such writes went on, and [could be lost](../../bugs/store/unwitnessed-write-is-lost.md). They now need more controllers.

When a majority of disks really is lost, the rule log goes on hold if a gateway has a later version. After a restart of everything none had, and sites announced with the old rules. Gateways
now note that number on disk too.

## Figures

`scenarios/controller-lost.toml` with 8 sites and 1,000 changes a second, on 3 cores of a busy machine, in one run. Promises 1, 2, 4 and 5 were kept. Promise 3 was broken by late refusals while the gateways
filled those cores after the second outage.

| Two controllers start without the third | Seconds until one leads |
| --- | --- |
| A site and an origin restart too | 8.2 |
| Everything restarts | 9.1 |
| One of the two has a disk from 20 s before | 9.4 |

The third had its vote 4 s after it began to rejoin.
