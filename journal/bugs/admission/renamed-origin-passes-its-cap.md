# Renaming an origin while adding a gateway passed its cap

**Found by** a model tester.

**How it showed.** The application got 150 a second at a cap of 100.

**Cause.** Stakes were added up by the origin's name, and the two gateways gave different ones.

**Fix.** A stake also counts under the name that the attesting node's own file gives its gateway.

**Test.** `Stakes.AnAddedGatewayWaitsThoughItsOriginWasRenamedToo`.
