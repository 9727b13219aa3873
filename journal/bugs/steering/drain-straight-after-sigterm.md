# A drain straight after another site's SIGTERM took the last route

**Found by** a model tester, as what was left of [a drain beside a stopping site](drain-beside-stopping-site.md). 0.1 s after the signal, the drain passed.

**Cause.** The leader learnt of the stop only from the next report, up to a second later.

**Fix.** A site reports as soon as it begins to stop. The gap is now the way to the leader, or a second if that datagram is lost.

**Test.** `test_a_drain_straight_after_the_other_sites_sigterm_is_refused`.
