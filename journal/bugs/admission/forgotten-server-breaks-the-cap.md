# The cap broke when a gateway forgot a frozen server

**Found by** model testers. At a cap of 100, a thawed server read 166 to 174 requests in a second. Either its gateway had restarted while look-ups took 0.6 s, or DNS had dropped the server after a shard's death.

**Cause.** Only listed servers had probers, which hold the permits of unread requests. A new run listed no named server at first.

**Fix.** A prober stays while it holds a permit, a shard has a request there, or the kernel has an orphan. [The table of servers](../../decisions/proxy/one-table-of-servers.md) tells the next run of them all.

**Cost.** Removing a dead server used to free its permits at once. Now it must also have taken no connection for 5 minutes. Without that bound, each server that vanished would shrink the cap for good. So a removed server that is cut off for longer, or frozen with a full accept queue, can still wake to more than the cap.

**Tests.** The `test_the_cap_holds_*` tests in tests/faults/test_remembered_servers.py.
