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

What this gives up: after quorum is lost, two controllers of three do not resume without the third. They cannot tell
that case from the dangerous one. `seawall controller --force-store` is the operator's way out.

## Terms

etcd's leadership fences nothing, since a deposed member forwards writes. A leader therefore puts a term under a key,
and makes each write conditional on it. The key's revision was the obvious term, but revisions start again when a
store is founded anew, and sites would then refuse every plan. A term is the larger of the last plus one and the Unix time.
