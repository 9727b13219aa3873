# Replacing a gateway doubled the cap

**Found by** a model tester.

**How it showed.** One edit replaced a gateway, and one site reloaded late. The application got 200 a second at a cap of 100.

**Cause.** No node had both gateways in its file. Those that had reloaded forgot the old one's stake, while the late site still vouched for it.

**Fix.** Every node tells its peers once a second which stakes it is hearing, and they keep those of gateways that they do not know. The message has a format number of its own, which older nodes ignore.

Asking for a majority of the controllers' attestations would have made the cap depend on the controllers.

**Cost.** The new gateway has no share until the old one has stopped or been dropped everywhere.

**Test.** `Stakes.AReplacementWaitsWhileAnySiteStillFeedsTheOldGateway`.
