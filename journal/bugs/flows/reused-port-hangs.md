# A reused port at another gateway hung after 134 MB

**Found by** a model tester. A NAT gave a forgotten connection's port to a new one, which landed at another gateway. After 134 MB of answers it got neither data nor a reset.

**Cause.** The old flow stayed open. Two gateways' cookies lie 134 MB apart, so the old one's became the nearest, and its gateway dropped the packets as strays.

**Fix.** [Both gateways get the packets, and the one that the client no longer answers ends its flow](../../decisions/flows/rival-claims.md).

**Tests.** `OldFlows.AtAnotherGatewayTakeNoSegmentAway` and `OldFlows.AtAnotherGatewayEndSoThatTheNewOneCanBeReset`.
