# A site that had been cut off vouched for a forced store

**Found by** a model tester. The next backup overwrote the only copy of an acknowledged rule.

**Cause.** Most sites with any rules were enough to trust the store, although versions are acknowledged without them.

**Fix.** For a store that was just forced, a site counts only while it has a lease, which proves that it lacks no acknowledged version.

**Cost.** After a forcing with half of the gateways gone, the operator must restore or resume.

**Test.** `tests/faults/test_stale_sites_vouching.py`.
