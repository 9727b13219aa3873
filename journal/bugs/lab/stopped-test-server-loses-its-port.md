# A flaky test: a stopped application answered

**Found by** CI, where `Detours.AFrozenOriginGetsNoMoreGuests` failed once. All 20 payments were answered, and the one living application had seen none.

**Wrong guess.** We took it for timing. Sixty runs, twenty at a time on three cores, all passed.

**Cause.** The tests' `Listener` let the kernel choose its port, and stopped with `shutdown`. Linux frees a port that it chose at that
moment, so a test that ran beside it could draw the same one. The gateway then found its "dead" application alive, and took no detour.
With a process that listens on every port that a test gives up, the test failed on 68f4c9e with the same message as in CI.
That shows a sufficient cause, and not that it was the one in that run: the code there had shards, which might have served while their supervisor stood still.

**Fix.** The listener binds its port by number, which keeps it until the socket closes. Every test that stops an application had the same risk.

**Cost.** None.

**Test.** `Listener.KeepsItsPortFromOtherTestsAfterItStops`.
