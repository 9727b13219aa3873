# A log that waited for the gateways' word grew without bound

**Found by** reading, after a model tester saw the same on hold.

**Cause.** Only released versions were compacted, and none is released in that state.

**Fix.** Such a log is compacted up to its head, as one on hold is.

**Tests.** `LostStoreTest.ALogThatWaitsForTheGatewaysWordIsCompacted` and `ALogOnHoldIsCompacted`.
