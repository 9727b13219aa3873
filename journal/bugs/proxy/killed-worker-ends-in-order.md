# A killed worker's clients read end-of-file

**Found by** a model tester. An independent check saw 48 such connections.

**Cause.** The kernel closes a dead process's sockets in order.

**Fix.** A client's socket resets on close from the moment that it is dealt, until its worker ends it on purpose.

**Cost.** Two system calls for each connection.

**Test.** tests/faults/test_workers.py: `a_killed_workers_client_reads_a_reset`.
