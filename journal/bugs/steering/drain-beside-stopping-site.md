# A drain beside a stopping site took the last route

**Found by** a model tester. One of two sites had withdrawn on SIGTERM, and an unforced drain of the other passed.

**Cause.** A link was reported usable whenever its session was up under a lease.

**Fix.** The announcer, which knows what it would announce, says which links are usable.

**Test.** `test_a_drain_beside_a_stopping_site_is_refused`.
