# A site that woke reset the clients of a living gateway

**Found by** a model that looked for wrong answers.

**How it showed.** With the controller cut off from a healthy gateway, a site's pause of 2.6 s reset 20 of 20 connections.

**Cause.** A site that reaches a gateway ignores testimony against it. After a pause it reaches nobody for a moment, and the testimony in its socket looks fresh.

**Fix.** It believes testimony only once it has missed the gateway for 1.5 s in which it ran. Witnesses wait 2 s, so an ordinary verdict is no later. A starting site's wait for the gateways leaves out its pauses too.

**Test.** `Connections.SurviveAPauseOfTheirSiteWhileAQuorumMissesTheirGateway`.

**Cost.** If a gateway that was already accused dies, its clients are reset 1.5 s later than before.
