# An answer that was sent in a site's last second never arrived whole

**Found by** a model tester, in `site-power-off` with clients that wait 15 s. The application answered 0.5 s before the site was killed. That run's history was not kept, so its cause is inferred.

**Cause.** The gateway repeats a whole answer through another site, but it did so only for open connections on the fast path. For any other, TCP repeats the oldest segment and waits for an acknowledgement, which cannot come until routes move.

**Fix.** It also reads a kernel socket's unacknowledged bytes, and keeps those of a closed connection for 3 s after leaving it to the kernel.

**Still open.** An answer must wait for the routes if it is over 64 KiB, is not all sent, or was closed while the kernel had it.
With seed 770202 at 1:500, the scenario's four hangs were of another kind. Each request was sent after the site had died, and its route moved in the last 0.6 s of its client's 30 s.

**Test.** `Stalls.EndForAWholeAnswerThatWentToADeadSiteThoughItsClientIsNotHeard` and `...AndWasTheLast`, whose case on the kernel's TCP is expected to fail.
