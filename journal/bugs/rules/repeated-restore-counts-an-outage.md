# A repeated restore counts an outage

**Found by** a model tester. After a lost store, a restore [kept a block whose time had stood still](restore-counts-an-outage.md). The same command, repeated at once, lifted it.

**Cause.** Only the sites knew of the outage, and they forgot it once the first restore had ended the hold. `rules resume` had the same effect.

**Fix.** The store records the outage's start and end when the hold ends, and keeps the last eight. A restore leaves out the parts that came after its backup was made, so a later backup gains nothing.

**Cost.** Like a restore, `rules resume` waits for the nodes' word during a leader's first 5 s.

**Test.** `tests/faults/test_restored_lifetimes.py`.
