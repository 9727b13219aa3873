# A restarted site reset healthy connections on reused ports

**Found by** a model tester. After a gateway and then the site had restarted, about half of 40 connections were reset within 2 MB of answers.

**Cause.** The new site got the ended run's flows after the living run's, and kept both. It routed each packet to the claim whose cookie lay nearest below its
acknowledgement. Once a connection had run past the old cookie, that was the ended run, which draws a reset. A gateway that was dead and never restarted did the same.

**Fix.** [Every claim that may be alive gets the packet](../../decisions/flows/rival-claims.md), and a site resets only if there is none. Leaving an ended run's flow out of the directory would not have covered the dead gateway.

**Tests.** `OldFlows.OfAnEndedRunDrawNoResetFromARestartedSite` and `OldFlows.OfADeadGatewayDrawNoReset`.
