# Not trusting etcd's reads, or its defragmenting

**Problem.** Debian 12 has etcd 3.4.23. Its source has three faults that later releases fix. We read the code and the fixes, and reproduced none.

| Fault | Fixed in |
| --- | --- |
| `requestCurrentIndex` repeats a slow read under the same id. Late acknowledgements of the first try then release other reads at a deposed leader (etcd's issue 20418) | 3.4.42 |
| It may take a read's index although the leader has changed meanwhile | 3.4.42 |
| Defragmenting takes no lock against a snapshot that replaces the same file | 3.4.38 |

**What we read.**

| Read | If it were stale | Now |
| --- | --- | --- |
| The term, to confirm a write that was witnessed late | A write counts although the store has resumed without it | Through the log |
| The rule log's state, for leases | A deposed leader vouches for old rules | Through the log |
| A new leader's rules, plan and roster; undo; the checks for damage | These follow a write at the same member, or need only be consistent | Through the log, as there is one way to read |
| The last term, before taking the next | The write that follows compares it | Through the log |
| The probe for a hung disk | Its content is not used | As before |
| Members and status | They were always local. A change of members goes through the log, by id | As before |

**Reads.** A transaction with a delete in a branch that is never taken goes through the log and changes nothing. A local read follows it. Putting the read in that
transaction would save a local call, but a read of the whole store would then hold up every write, and have 8 s to finish.

Three controllers, 80 ms apart, on three cores; 0.3.0 and this change in turn, three times each:

| | 0.3.0 | Now |
| --- | --- | --- |
| `rules add`, six at a time: median | 0.94 to 0.98 s | 0.96 to 0.99 s |
| The same: slowest | 1.12 to 1.24 s | 1.12 to 1.16 s |
| Syncs a second at an idle controller | 0.4 | 13.9 |
| CPU of the three etcds, in percent of a core | 23 to 25 | 28 to 33 |

**The controllers' leases now wait for their disks.** With every sync of etcd delayed by 1 s, the site kept its lease, since gateways give leases too. With two of three
gateways killed as well, it lapsed again and again at a delay of 0.3 s. 0.3.0 held at 0.3 s, and lapsed at 0.6 s. Each is one run of 15 s. A lapse withdraws the site, and we take that over a wrong lease.
Asking a majority of members directly who leads would need no disk. That was not built: it would be a quorum read of our own, with a proof to match.

**Spacing the reads helps, and does not mend it.** Four reads may be in flight. Slow ones that begin 75 ms apart end together, so they are now a quarter of the last one's time apart.
With two of three gateways killed and syncs delayed by 0.3 s, both ran side by side on three cores of a busy machine, three times for 20 s:

| | 75 ms apart | Spaced |
| --- | --- | --- |
| Time with a lease | 98%, 76%, 76% | 99%, 100%, 96% |
| Lapses | 4, 3, 4 | 2, 1, 3 |
| Median of the lease that was left | 0.56 to 0.64 s | 0.71 to 0.73 s |

0.3.0 had no lapse in a run of 15 s or one of 30 s, with a median of 1.5 s left. Our first spaced run had none either, and we wrongly took that for a cure.
tests/faults/test_slow_controllers.py keeps the bug open.

**Commits to etcd's database caused the long lapses.** A commit takes two or three syncs, and etcd answers no read and no call for its status meanwhile.
We waited 1 s for a status, took silence for a lost quorum, and gave up the lead. The test then fell below its bound of 80%.
Each row is 12 runs of the test, or 6 in the fourth, side by side with as many of the code before it. They shared four cores and a busy disk, so compare only within a row.

| Change | Time with a lease, before | After | Kept |
| --- | --- | --- | --- |
| A serving member waits 3 s for its status, as long as the others wait for a leader | 74 to 99%, and 7 leaders stepped down | 87 to 99%, and none did | Yes |
| 16 reads in flight, not 4 | 65 to 100% | 75 to 100% | No |
| The same, on a file system in memory | 86 to 99% | 84 to 100% | No |
| etcd commits every 10 s, not every 0.1 s. Its log has already made the writes durable | 92 to 99% | 98 to 100% | Yes |
| 16 reads in flight on top of that | 92 to 100% | 92 to 100% | No |

I had expected more reads in flight to end the lapses, since none can begin while four are held up. They made no difference that I could measure. Short lapses remain.

**Defragmenting** served only to get a file back under the quota. Doing it at the leader alone is not safe, since that may be deposed meanwhile, and doing it offline needs another program.
So there is no quota. Old revisions go every 10 s and their pages are reused, so the file stays at its largest size, as it did below 8 GiB before. An alarm from an earlier release is still cleared.

**Tests.** `EtcdStoreTest.AReadCommitsAnEntryInTheLogAndChangesNothing`, and `TheQuotasAlarmClearsByItself`, which also counts defragmentations. They test what we ask of etcd, and not its races.
