# A forged flood at port 22 reached a site's kernel whole

**Found by** the developers, by reading.

**Cause.** Strangers were limited for each /24, and a forger has 16 million of those.

**Fix.** They also share one limit of 200,000 packets a second. Packets of the host's open connections have another, so that an operator who has logged in stays in. So has each kind of IPv6 source,
so that no flood stops neighbour discovery.

**Cost.** A flood above that rate keeps new logins from untrusted addresses out. Before a handshake, an operator's SYN looks like a forged one.

**Test.** `Limits.AFloodFromEverywhereAtAnOpenHostPortIsBoundedAndSparesTheNeighbours`.
