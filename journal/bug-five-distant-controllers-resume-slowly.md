# Five distant controllers resume a large store slowly (open)

A model tester found it. With five controllers 140 ms apart and 900,000 rules, a write was acknowledged 23 s after a power cut, and 21 s after a restart with two down.
The promise is 20 s. Before epochs it took 7 and 9 s, and three controllers now take 13 and 15 s. Each figure is one run, on four cores that all nodes shared.

The store has one voter when it resumes, and needs four before it writes. The others copy it one at a time, since etcd has room for one learner.
Letting a controller whose log matches keep its data would save the copies. There is no test, as the fault tests' rig has no delay between nodes.
