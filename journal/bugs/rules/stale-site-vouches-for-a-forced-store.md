# A site that had been cut off vouched for a forced store

**Found by** a model tester. The next backup overwrote the only copy of an acknowledged rule.

**Cause.** Most sites with any rules were enough to trust the store, although versions are acknowledged without them.

**Fix.** For a store that was just forced, a site counts only while it has a lease, which proves that it lacks no acknowledged version.

**Cost.** After a forcing with half of the gateways gone, the operator must restore or resume. A site whose lease lapsed because everyone died looks just like one that was cut off,
so `test_a_forced_store_that_no_gateway_witnessed_outranks_the_old_one_after_a_restart` now resumes in its set-up.

**Test.** `tests/faults/test_stale_sites_vouching.py`.
