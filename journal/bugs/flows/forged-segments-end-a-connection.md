# Forged segments could end a connection

**Found by** a model tester, by reading, before release. Two segments on a connection's ports, with any numbers, ended it if its client was then out of reach for 4.1 s, as in any move.

**Cause.** A gateway took a segment that did not fit for the sign of [a rival claim](../../decisions/flows/rival-claims.md).

**Fix.** Only a real claim begins a contest. A site that holds two sends each living claimant the segment's headers first, in a new kind of frame that 0.2.0 ignores.

Likewise, a forged reset within 64 KB of the right number, which the kernel ignores, made the gateway take the client for gone. It then watched for no stall, and forgot the flow
a second after closing, even in mid-answer. Any progress now undoes that.

**Cost.** One more small frame for each packet on ports that have two claims.

**Tests.** `OldFlows.AreNotInferredFromForgedSegmentsWhileTheClientIsOffline` and `Tracker.ForgetsAResetOnceTheClientGoesOn`.
