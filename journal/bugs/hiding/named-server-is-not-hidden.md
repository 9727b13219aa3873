# A server with a host name was not hidden

**Found by** model testers, and in part by reading. An origin that could not resolve another's names passed those servers' addresses on. A restart uncovered an address that a name had just lost. A new gateway served before it had looked up the other origins' names.

**Cause.** Each gateway knew only what its own resolver had said in this run.

**Fix.** [The table of servers](../../decisions/proxy/one-table-of-servers.md) is saved, and each gateway tells the others of its origin's part. A gateway takes no new client until every name has been tried, by it or by its previous run.

**Cost.** A first start waits for a name server that hangs.

**Tests.** The first, third and fourth in tests/faults/test_remembered_servers.py.
