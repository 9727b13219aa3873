# A long partition freed the permits of a frozen process's requests

**Found by** reading, as a listed limit of the design.

**Cause.** After a minute's silence the kernel gives a connection up. Its permit then waited only for two probes, which any running process of that server answers.

**Fix.** The supervisor already knew both ends of a connection that had waited for 0.25 s. It now watches the server's end, as it does for a dead shard's.

**Cost.** A server that answered during the partition closes only when it next retransmits, so those permits can return up to two minutes after the partition ends.

A model that read the change saw that a gateway's whole share could so be asked after in one step of the supervisor, with a socket each. At most 1,000 are now begun
each half second (`Orphans.AsksAfterManyConnectionsInTurns`). An application's crash is no such case, since a connection that its server ends is settled at once.

These permits first joined those of dead shards, of which four are kept for each connection. A model tester saw that one server that stayed off would so keep the permits of others
that had returned. Each is now tied to its own connection (`Orphans.KeepOnlyTheirOwnPermitsWhileTheirServerIsOutOfReach`).

**Still open.** A crash within 0.25 s of the request, a gateway that changes its address, and five minutes of silence after a server's removal. Also, any packet
that the server's kernel sends on the forgotten connection draws a reset, which ends it while its request stays readable. The test met that with a delayed ACK, and waits for it.

**Test.** `test_unconfirmed_requests_keep_their_permits_when_a_partition_ends_their_connections`. A first test counted a forked server's reads, but passed without the fix.
