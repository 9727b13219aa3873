# One quiet gRPC subscription made a restart refuse every payment for 74 s

**Found by** a model tester. A client subscribed again whenever its stream ended. The lone gateway refused 146 of 320 payments.

**Cause.** gRPC's servers send no metadata before the first event. So the call passed for a POST that awaits its outcome, and the restart refused all others until it timed out.

**Fix.** After 5 s, a call without a key counts as a transfer, as the manual said. The restart waits for it while it serves, and resets it in the second hold.

**Result.** 13 of 320 were refused, in the two spells in which a lone gateway takes no connections. The restart still took 151 s, since it waited for two such calls to time out.

**Cost.** A unary call without a key that takes over 5 s looks the same, and can be reset if it begins just before the second hold.

**Test.** `ARestartMayCutACallWithoutAKeyThatHasLongHadNoMetadata`.
