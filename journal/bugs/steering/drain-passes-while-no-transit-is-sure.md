# Any drain passed while no transit was sure

**Found by** a model tester, by reading.

**Cause.** A command was refused only if it took the last sure transit, and for a moment after a fault there may be none.

**Fix.** While none is sure, a drain or pin that takes any site's transit needs `--force`.

**Test.** `HelmTest.RefusesADrainWhileNoTransitIsSure`.
