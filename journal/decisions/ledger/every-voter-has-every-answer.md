# Every voter has every answer

An answer used to be stored by the two voters that won its claim. No voter could then say that it had all answers, so no rule could say when a member may be dropped,
and each change of voters could leave an answer with one copy.

| Option | |
| --- | --- |
| Store at a quorum, and have every member copy from the others at each new term | Each restart would move a whole retention of answers |
| Store at a quorum of the open term when the answer comes | Mends the late answer, and neither shrinking nor two faults in turn |
| Store at every voter, and copy what the owner did not deliver | Chosen |

The keys that a voter reads from the others' logs already say which have answers. When one names an answer that it lacks, it owes that source a pass from where it stood, about a second of log.
So a voter that is whole has every answer, and any one such voter is enough to drop a dead member. A silent source that may have had the only copies is waited for, until its answers would have expired or an operator forces.

The first rule for that made a voter wait for a source that died in a new ledger's first second. Before any term has been dropped, nobody is whole, and a silent source is done without.

The progress of the answers' pass has new field numbers on disk, so each voter copies the answers once after the upgrade, and gets those that 0.2.0 gave to the other two.

**Cost,** by arithmetic: with three seats, half as much again of disk and backhaul for answers. A dead member is dropped after 7 s where it took 1 s; no request waits for that.
