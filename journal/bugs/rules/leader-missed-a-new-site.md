# A leader that had missed a new site acknowledged without it

**Found by** a model tester. That leader was cut off from the gateways, and acknowledged a block. The new site went on serving the address, on the gateways' lease.

**Cause.** "Every site enforces it" counted the sites of the leader's own file.

**Fix.** The log's state lists the sites. Any leader adds to that list, and only one whose profile names more deleted sites shortens it. A leader that does not know them all needs the gateways.

**Test.** `ALeaderDoesWithoutTheGatewaysOnlyIfItKnowsEverySite`.
