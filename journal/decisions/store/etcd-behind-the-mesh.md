# etcd talks through the mesh, and never trusts its own disk

## The problems

1. Every rule change goes through etcd's replication, about 1 MB/s. etcd uses the host's default congestion
   control, and CUBIC cannot carry that at 1% loss across an ocean.
2. If a controller freezes and its etcd goes on leading, nobody leads Seawall.
3. A controller may come back with an old disk and cannot know it. Raft assumes that this never happens.

## Reaching the other members

| Option | Outcome |
| --- | --- |
| TCP with TLS from a second authority | The certificates were written, then removed. It solves neither 1 nor 2, and revoking a controller would need a revocation list in etcd's format as well |
| The same, asking operators to switch the host to BBR | A default that is wrong until someone reads the manual |
| Setting BBR on etcd's sockets from outside, with `pidfd_getfd` | Not built. It needs privileges that a controller otherwise lacks, and leaves 2 |
| etcd on Unix sockets, bridged through the mesh | Chosen |

etcd accepts `unix://NAME:PORT` as a URL and opens it in its working directory. So all members can share one list
of URLs, while on each machine the others' sockets belong to our bridge. etcd then has no port and no
certificate. A frozen controller stops bridging, so its member loses the election by itself. The first run found one
fault: etcd does not remove a stale client socket, and died in a loop on restart.

The cost is that an etcd of the operator's own cannot be used.

## Old disks

The dangerous case has a single bad disk. A write is committed on A and C while B lags. All three restart, A with
a copy from before the write. A and B are a majority, elect B, and the write is gone.

- *Start from the disk, and rejoin only if etcd panics.* It panics only when a leader still remembers how far the
  member had got. After a full restart nobody does.
- *Keep a high-water mark beside the data.* It goes back in time with the disk.
- *Chosen:* a starting controller always replaces its member with a learner if the others have a quorum. If nobody
  has one, all must show where their logs end, and only the smallest majority with the longest log starts.

etcd answers no status call until it has a quorum, so we read the end of its write-ahead log ourselves. That is 30
lines tied to etcd's file format, and `tests/store` plays the case above on real etcd to hold it.

By themselves, two controllers of three cannot tell a missing third from the dangerous case. At first they therefore waited for it or for
`--force-store`. [Now they ask the gateways](witnesses-of-the-store.md).

## Terms

etcd's leadership fences nothing, since a deposed member forwards writes. A leader therefore puts a term under a key,
and makes each write conditional on it. The key's revision was the obvious term, but revisions start again when a
store is founded anew, and sites would then refuse every plan. A term is the larger of the last plus one and the Unix time.

## Coming back took 22 s

A killed etcd was once seen without a vote 20 s later. In a lab with three continents it happened at the first try, and in most after
it. We suspected one wait, and the logs showed two.

1. **10 s, if it had led.** Half a second after the kill the others still believe in it, and say that they serve. So it asked one to remove
   its old member, that one passed the request to the dead leader, and the call ran into our timeout.
2. **8 s, whether it had led or not.** A new member proposes its own name, and answers no client until it has applied that entry. We guessed
   that the proposal was lost. But the leader's write-ahead log had it twice and the new member's once: it had been committed just before the
   snapshot was cut, so the member never applied it. We promoted a learner only once it answered.

| Seconds from the kill, 15 kills each on a busy machine | Before | After |
| --- | --- | --- |
| Until a leader votes again | 13.5 to 22.9 | 4.6 to 8.3 |
| Until a follower does | 3.2 to 11.5 | 2.9 to 5.0 |
| Until either answers calls | as above | 3.1 to 12.8 |

A controller now waits until its peer names another leader, gives up on a change of members after 3 s, and asks for its promotion by the
identity that it was given. The leader still refuses that until the learner has its snapshot.

The 8 s are etcd's 5 s plus two election timeouts, and cannot be set. Restarting etcd once it has the snapshot would end them, but takes a vote
away for the sake of a follower's calls, which the other controllers answer meanwhile. If such a member is elected, nobody leads for the rest of its 8 s.

## Memory that did not level off

In three soaks a controller's memory was 623 to 681 MB half way and 668 to 803 MB at the end. The lab gives the most that any one held, and counts
mapped files. So we ran `scenarios/churn.toml`, and sampled anonymous and mapped memory of each process apart.

| MB, with a million rules | Before | After |
| --- | --- | --- |
| The lab's figure, by tenth of the run | 561, 724, 743, 716, 714, 860, 821, 911, 982, 909 | 383, 386, 462, 423, 410, 445, 441, 457, 472, 424 |
| Ours, anonymous, leading for the first time | 270 | 210 |
| The same, leading for the second or third time | 364 to 434 | 210 to 220 |
| The same, having led | 150 to 281 | 21 to 38 |
| etcd, anonymous | 300 to 390 | 50 to 80 |
| etcd, mapped | 88 | 92 |

Sites that restarted empty made no difference, and neither did etcd's database, so it needs no defragmenting. There were two causes.

**glibc kept each thread's largest burst.** A new leader reads the whole store as JSON on one of eight threads, and replays it on another. Each has its
own arena, and glibc raises its limits for returning memory as large blocks are freed. Nothing leaked, but each term could land on another arena.
The limits are now fixed, and a thread calls `malloc_trim` every 5 s. Another allocator would do as well, but would change the sites and gateways too, which are the same program.

**etcd keeps its last 5,000 writes,** whatever their size. That was level, but it was most of the total, took five minutes to fill after each restart, and at 1 MiB a write would be 5 GB.

| Option | Outcome |
| --- | --- |
| `--experimental-snapshot-catchup-entries` | Not in 3.4 |
| Filler writes, to push large ones out | Not built. About 60 more synced writes a second for ever |
| `GOMEMLIMIT` | Not tried. The entries are live, so it would only make the collector run without pause |
| The field's Go name, in a settings file | Chosen. 3.4's comment keeps it for tests, and 3.6 makes it an ordinary flag. A test fails if it stops working |

A member that lags by more than 400 writes, 20 s of a busy feed, now gets a snapshot of some 65 MB. Its log may then end in that snapshot and hold no
later entry, which our reading of the log had overlooked. It counts snapshots now.
