# A large list that came during a site's restart took its routes for half a minute

**Found by** a model tester, with 300,000 prefixes over a backhaul of 20 Mbit/s.

**Cause.** A release waits for sites so that they keep their leases. During a restart the standby carries the traffic, and the leader did not follow its progress.

**Fix.** From its first lease, a standby is awaited as any site is.

**Cost.** A change can be released up to 1.3 s later when the standby ends.

**Test.** `Progress.AReleaseWaitsForAStandbyThatHasALease`. The tester's own test saw a withdrawal before the fix, and none after it.
