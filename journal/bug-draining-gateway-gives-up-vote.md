# A draining gateway would not vote, even to make a majority

**Found by** a model tester. With one of three origins draining, losing another refused every key, though two were running.

**Cause.** A gateway that is about to stop is unwilling, as a full one is.

**Fix.** It says which it is, and one that is only stopping is seated when the willing ones are no majority.

**Test.** `Placement.ADrainingGatewayVotesAgainIfAnotherOriginIsLost`.
