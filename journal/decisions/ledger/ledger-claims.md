# The ledger: votes without ballots, and disks that may be old

## The problem

A keyed request may be sent only if no other attempt with its key ever was or will be, at any origin. The budget is
one round trip to the nearest other origin, at 120,000 requests a second. A minority of disks may come back old or
empty, and nothing on such a disk shows it.

How voters restart and change has since been replaced; [ledger-terms.md](ledger-terms.md) says why.

## The claim

| Option | Why not, or what it did |
| --- | --- |
| The key's hash picks one home origin | Not built. Two thirds of claims go far away, and a dead origin's keys either stop or fail over blind |
| A replicated log, such as etcd | Not built. Every claim goes through one leader, and keys need no order among themselves |
| Paxos for each key | Not built. Ballots exist so that a rival can take over from a silent proposer. Here it must not: the silent one may have sent the request |
| One vote for each key, released only by its owner | Chosen. A record is a set of attempts whose states only rise, so copies merge in any order |

The cost is that a gateway which dies leaves its open claims at 409, sent or not. Telling those apart would take a
second durable round before each send.

## Merging after a restart is not enough

The starting design had a restarted voter merge from both others, and then vote. That has a hole. A says yes to X, loses
its disk, and merges from B and C before X's message has reached either. Then B says yes to X, and A and C say yes
to Y. Each vote therefore names the runs that its voter knows of the others, and the owner counts only votes that
agree. Spin finds the hole without that (`FLAW_NO_VIEWS`), and so does the simulation, at seed 566.

An hour of keys is hundreds of gigabytes at full size, so a merge cannot start from the beginning. Version vectors over
the owners' streams were the first idea, but any broken session leaves a gap that holds the vector back. What we use is
time: a claim wins within 3 s or never, so a voter saves the others' log positions 4 s after hearing them, and merges from
there. An old disk simply holds old positions.

The first version merged answers along with claims. In the lab, while two gateways each merged 43,000 updates, the two
healthy origins fell to 73% of their caps for 5 s. The machine was overloaded, so we cannot say that the merge alone did
it, but answers are nearly all of its bytes and voting needs none. They now follow in a second, gentle pass.

## What the checks found

The first Spin model included releases and did not finish in a minute. A released attempt never sends, so it cannot be
part of a violation. Without them it has 365,814 states for two restarts, and 6.4 million for three (`-DRESTARTS=3`).

The simulation passed its first 150 seeds, and then found two real faults that the model was too abstract to have.

- **Retiring one of two origins** (seed 267 and seven others). The old seats were the two origins and the controllers. With one
  gateway left, the new layout was that gateway alone, which voted at once. The retired origin and the controllers were a
  majority of the old layout, and held claims that it never read. Now they stay members until it has.
- **A vote for the previous run** (seed 6226, the only one in 10,000). A paused voter answered a gateway that had
  restarted meanwhile. Attempts were numbered from 1 in each run, so a yes for one key was counted for another. We had
  relied on sessions to keep runs apart, but the question had already left the session for the voter's queue.

To see how sharp the simulation is, we broke the product in six ways and ran seeds from 0 until one failed.

| Broken on purpose | First failing seed |
| --- | --- |
| Merge from one other voter | 16 |
| A lender takes its permits back without waiting a second | 36 |
| A gateway starts after 0.3 s | 40 |
| Votes' views are ignored | 566 |
| Log positions are saved at once | 889, as a key used up, not as a duplicate |
| Releases are not repeated on a new session | 1025 |

So the 60 seeds of `make test` catch only coarse faults. The rare races are also scripted in `tests/ledger/owner_test.cpp`.

## Small meshes

With one seat for each origin, two origins need both, so either one's failure stops all keyed requests. One origin with
two gateways would lose half its keys at every restart. Voters need no secret, since they see only hashes and ciphertext,
so the controllers take the third seat.

## Speed

The first benchmark run, on a busy machine, did not slow down but collapsed: of 122,000 claims a second, 600 won. Every claim went to the voters at
once, all were answered after their 3 s, and each then cost three releases. Refusing claims past a limit that started high was
not enough (26,000 of 60,000 on 8 cores). The limit now starts low and grows like TCP's window, and the excess waits its turn.

Profiles, taken on a busy machine, gave three more changes.

- RocksDB's skip list was the largest item on the voter's thread. The index is never scanned, so it now sits in a hash table
  until it is flushed.
- A third of the owner's time was in `malloc`, for protocol buffers kept until a voter had stored them. Keeping their bytes took
  the loop from 63 to 37 µs a claim.
- Answers went to all three voters. Any majority contains one of the two that won the claim, so two are enough.

The benchmark flattered us at first: two origins kept their ledgers in memory, and were a majority without any disk. With one of
them on disk too, the median wait at 40,000 a second went from 1.4 to 2.9 ms.

## A full disk

The simulation's disk failed politely, and the voter resumed. On a real full file system the process aborted: Debian builds RocksDB
with assertions, and one fires when its own log file cannot be written. It now logs through ours. Filling and freeing a 32 MB file
system 240 times after that gave 6,800 errors, no abort and no lost commit.

## Changing the voters

Each node used to work the voters out from its own `mesh.toml`. Deleting two origins, or one gateway at each of two, left the rest to merge
from each other and carry on without the keys that only the deleted nodes knew. Refusing such a reload would not have helped, since a
restart reads the same file. So the voters now follow a roster that one controller changes, and the file is only a wish.

Writing the general rule down, that no key's majority may leave at once, showed a case that we had missed: going from two gateways to one
drops the controllers' seat as well. The special case for two origins became part of that rule.

## A refusal and its release

A 503 leaves before the voters have stored the release. Behind slow voters, a retry saw the old claim and got 409.

| Option | Why not |
| --- | --- |
| Hold the 503 until the release is stored | Not built. The refusals that matter are those given because the voters are slow |
| Tell the voters when a request is really running | Not built. A request that waits for a permit and is then refused has the same race |
| Ask the claim's owner before saying 409 | Chosen. It costs nothing unless there is a conflict |

One case has no cure. If a partition falls between the votes and their arrival, the other side holds a claim that it cannot tell from
a sent one. The gateway then says so, with 409 `key_held`, and not 503.

An origin 3 s from the others could never win a claim, since the window was 3 s. It is now 6 s, for votes that are on their way. With
that, seed 674 of the simulation left a key used up. A trace showed an older fault: the release went only to the one voter that had been asked,
and that voter came back with a disk from between the claim and the release. Releases now go to every seat.

## A split vote

With one origin dead, two attempts with one key came through the other two within 80 ms. Each had its own origin's yes. Both waited for the other's release, gave up together,
tried again together, and got 503 after 2.1 s. A random pause would only have made that rarer. Attempts now have an order, by their owner's run: in a split the lower yields at once,
and the higher keeps asking for up to 3 s. Yielding is an ordinary release, so the argument for safety is the same. Neither yields while a third vote may still come, since a dead
gateway's claim at one voter would then block a key that two others could grant.

## Keys that were never sent

In one run 22 of the 39 keys that a killed gateway left in doubt had not reached the application, because a claim takes far longer than
the request. A mark on disk before each send cannot settle them: an old disk would lack the mark, and free a key that ran. Memory that
outlives the process has no old copies, so the unsent attempts are kept on a tmpfs. It does nothing for a power cut.

## The round trip

Can the claim come off the request's path? Not while an origin may lose its disks: the claim must be at another origin before the
request is sent, and the gateway must know that it is. Leasing ranges of keys to origins only moves the round trip to the two thirds of requests that
arrive elsewhere. A witness beside each origin would make a claim durable, but would not make two origins' claims meet. Nothing can be claimed before the
key has arrived. None of these was built.

So we looked at which requests were late. We had believed that it was first requests of far clients, and with 12 sites it was: 231 of 237 were on new
connections, most of them 180 ms from their site and then sent to the *farthest* origin, because spilling took the same share from every site. With the
scenario's 60 sites there were four misses in 52,333, and each was behind another request in a pipeline, paying for one claim after another.
Sites now spill to where it costs least, and a pipeline's keys are claimed together.
With 12 sites that took 99.75% to 99.89%. With 60 it is 99.989%, four requests short of the target. What is left is first requests of
clients whom BGP sends 200 ms away, some of them in the first seconds, when the opening rush has left only the farthest origin wanting more.

## A disk that had not levelled off

In a soak with keys kept for five minutes, the fullest gateway's disk still grew at half an hour, from 150 MB at the middle to 235 and
271 MB. One look at a running gateway showed a write-ahead file larger than its tables, and the limit on such files was 512 MB, so
the guess was that they piled up while the index's buffer filled. The limit is now 128 MB. Throughput at 40,000 requests a second
did not change, and neither did the growth: the next soak ended at 239 MB. So the guess was wrong, and no log of 512 MB was ever seen.

Then we listed the files, every 30 s in a soak with six sites, and drove one voter through two hours of virtual time at the same rate. About 30 MB were live.

| What held the rest | Why |
| --- | --- |
| Write-ahead files, sampled at 22 to 97 MB | Buffers were flushed only when full, which took minutes. One file of 78 MB stayed after the log's flush, because the index had not had its own |
| Tables, up to 139 MB | Each covered ten minutes, and `DeleteFilesInRange` passes over level 0. They stayed until four had gathered |
| `flows.log`, the manifest, options | Under 0.1 MB together. There is no preallocation and no LOG file |

So it was a sawtooth whose period was longer than the soak. Every limit was in bytes, and expiry is in time. Now each of the 32 steps of age flushes both
buffers, so a table of the log holds one step, and it leaves level 0 at once. The range deletions went too: they made tables overlap, so that compaction rewrote answers.

| | Before | After |
| --- | --- | --- |
| One voter on virtual time: disk; memory | 82 to 164 MB; 94 to 160 MB | 31 to 33 MB; 40 to 48 MB |
| The small soak's last tenth: a gateway's disk; memory | 235 MB; 218 MB | 50 MB; 146 MB |

The new test found a fault in the fix. A flush that is asked for while writes are stopped returns "try again", which we took for a failed disk.

Compaction drops expired records only where new ones push it, so the index's tables are also compacted once they are a retention old. We considered compacting a
slice of the keys at each step, but that would rewrite a small index 32 times a retention. After 6 million keys and then silence, with a retention of 150 s, 8 GB fell to 1 MB in 180 s.

Merged keys still count afresh. Keeping their age would need it on the wire, and a log that expires out of order.

## A rate that did not last

`bench-ledger` carried 118,000 keys a second for 10 s, and 28,300 over two minutes. We had blamed the disk. It takes 2 GB/s, and the voters waited for it under 5% of the time.
CPU time by thread showed RocksDB's one flush thread at a whole core, with writes stalled behind it. That had two causes.

- RocksDB's threads belong to the process, so the benchmark's six voters shared one. No deployed voter does. The benchmark now gives each its own, and **that alone is most of the
  gain**: the old code then carries all of 40,000 a second for two minutes.
- The index's hash table had only moved the skip list's cost. A flush builds one from it, in random order, with two versions of each key. That was a quarter of a voter's CPU time.

| Option | Why not, or what it did |
| --- | --- |
| Our own log files, written once | Not built. It halves the bytes written, and those were not the limit |
| The whole index in memory | Not built. Over a gigabyte for an hour at full rate, and a slow start |
| Our own memtable | Not built. It needs RocksDB's private headers |
| Records wait in memory, and a sweep writes them in order | Chosen. The log has them already. The flush's samples in RocksDB fell from 8,708 to 416, and most keys are written once |

The sweep first took 1 s. Under overload an answer comes later than that, so keys cost more just when there was least to spare. It takes 4 s. The price is a
second stored format, since an earlier release would miss the keys that only the log has. Messages are also parsed one at a time now, in an arena.

Old and new ran in turn on 8 cores, both with the mended benchmark and 80,000 offered. The machine's load was between 20 and 160.

| Claimed a second | Old | New |
| --- | --- | --- |
| 4 gateways an origin, 50 s | 54,500; 58,300; 54,000 | 79,500; 79,000; 75,800 |
| CPU for each key | 141; 119; 119 µs | 92; 86; 73 µs |
| 2 gateways, 120 s | 51,300; 74,500; 67,900 | 75,400; 80,000; **52,900** |
| CPU for each key | 117; 101; 108 µs | 84; 80; 102 µs |

A fourth run like the bad one gave 60,400, with both owners' loops busy 98% of the time and the voters half idle. Once a loop is full, some votes are read too late and are
wasted. That is open. At 40,000 offered, in one run each, the new code used less CPU (97 µs against 131) and had the longer waits (a median of 15 ms against 7).

One voter at 30,000 keys a second of virtual time, with 18 million stored, levelled off at 11 to 14 µs a key on its thread and 12 to 16 µs in flushes and compaction. An hour's
108 million keys have not been tried.

## Limits as built

- Voters change only while the controllers have a quorum. A gateway that restarts without one waits, as it does for the rules.
- If two of a range's three voters stop within about two seconds of each other, the range refuses keys until one is back, or until both are if their machines have rebooted.
- A new mesh takes keyed requests once all its voters have been up together. One that has lost every disk needs a forced founding, and then refuses them for one retention.
- A gateway that stops waits up to a minute for a voter to store its last answers.
- A gateway or shard that dies takes its requests in flight with it, and their outcomes are lost. Its successor frees the keys that
  it had not sent, which take 0.4 to 6 MB a shard in the runtime directory, depending on the cap. That must be a tmpfs, as `/run` is. After a power cut
  they too stay until resolved or expired.
- A lone gateway's snapshot goes unnoticed if the controllers and sites that knew of later keys are restored or emptied too.
- A shard has at most 65,536 claims before the voters, and fewer while they are slow. The rest wait for up to 1 s.
- A busy shard gathers claims for 2 ms before it sends them, or in a mesh of more than 50 shards for 40 µs a shard, up to 20 ms.
- One voter takes about 300,000 keys a second from 20 shards, but 120,000 from 500. More gateways at an origin divide its keys.
