# With two voters stopped, refusals came late

**Found by** the scenario `failures/two-voters`.

**Cause.** An owner gave up early only if most seats were out of reach, and siblings still filled those. So claims waited for 3 s, filled the throttle that all ranges share, and halved it.

**Fix.** An owner counts for each range how long too few of its voters have been within reach. Such claims end after 1.5 s, and neither fill nor cut the throttle. The scenario was not run again.

**Left.** A gateway still stands aside while any range lacks its majority.

**Test.** `test_two_voters.py`.
