# A replayed first handshake packet drew an answer

**Found by** the developers. Whoever had recorded one could send it anywhere, and find the gateway again after it had been renumbered.

**Cause.** Its MAC shows that a node made it, but not when or for which address.

**Fix.** A hello names the address that it is meant for, in TLS's server name, and a listener elsewhere says nothing. A listener also remembers where its last 65,536
hellos came from, and answers one again only there or at the node's own address. Nodes of 0.2.0 send no name and ignore it, so the two work together.

To answer only at a node's own address would shut out a site behind a NAT, and a timestamp would make the mesh depend on its clocks.

**What remains.** A gateway that has restarted answers an old hello at the address that the recording already shows. Hellos of 0.2.0, and the maker of new ones
who has the knock key, are stopped only by a new knock key.

**Test.** `SwitchboardTest.AStrangerWhoReplaysAHelloGetsNoAnswer`.
