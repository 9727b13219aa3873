# Five distant controllers resume a large store slowly (open)

**Found by** a model tester. With five controllers 140 ms apart and 900,000 rules, a write was acknowledged 23 s after a power cut, and 21 s after a restart with two down.
The promise is 20 s, and before epochs it took 7 and 9 s.

**Cause.** The store has one voter when it resumes, and needs four before it writes. The others copy it one at a time, since etcd has room for one learner.

**Partly mended.** The fourth voter is now a seat that never starts, even if its controller is only waiting its turn, which saves one copy of three.

`test_five_distant_controllers_resume_a_large_store_in_time` puts every node 140 ms from every other. On three busy cores it took 14.3 s with all five and 16.1 s with three, one run each.
It did not show the tester's figures before the change either, so the bug counts as open on slower machines. With three, the time goes thus:

| Step | Seconds |
| --- | --- |
| The gateways' testimony, and the promises | 4.4 |
| etcd starts, and waits out an election timeout before it elects itself | 2.6 to 3.5 |
| Two copies | 6 |
| The term, loading the rules, and the write | 3 |

With the [check of the whole store](../rules/bad-bit-lifts-a-block.md) it took 13.8 and 16.9 s, against 14.5 and 16.0 s without, one run each. Beside other tests on the same cores, the case of three missed the 20 s.

**A failed try.** The member that resumes got an election timeout of 0.5 s in place of 1.5 s. With three back, on a busy machine, that took 20.1, 19.7 and 16.0 s, against 19.5, 16.9 and 15.6 s without, in turns.
It showed no gain, and that member would keep the short timeout on long paths, so it was undone.

Letting a controller whose log matches keep its data would save the copies, but etcd ties a data directory to its member.
