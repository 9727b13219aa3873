# A leader that woke from a pause gave a stale backup

**Found by** a model tester. In 4 of 5 pauses, `rules backup` succeeded without a rule that the next leader had acknowledged.

**Cause.** Reads were answered from memory, before the controller had learnt that it no longer led.

**Fix.** An answer waits for a quorum read that shows the same term. Waiting answers share one read, so readers cannot crowd out those for leases.

**Cost.** A read of the rules takes one entry in the store's log, and fails without a quorum.

**Left.** `steering export` is not confirmed in this way.

**Test.** `tests/faults/test_woken_leaders.py`.
