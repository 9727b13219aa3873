# A routed flood could use up the allowance of neighbour discovery

**Found by** a model tester, by reading, and shown in a unit test only. A router that asks from its link-local address would get no answer, and lose its IPv6 session.

**Cause.** [Strangers' meters](forged-flood-at-a-host-port.md) were chosen by an address's first three bits. `fe80::/10`, which no router forwards, shares those with `fd00::/8` and others that routers do.

**Fix.** Ten bits decide.

**Test.** `Limits.NoRoutedFloodShutsOutNeighbourDiscovery`.
