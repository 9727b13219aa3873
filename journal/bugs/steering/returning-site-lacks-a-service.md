# A site that was down while a service was added became a black hole for it

**Found by** a model tester. All 20 open connections hung. A drained machine also had the shared router drop the new port.

**Cause.** Only a missing gateway held a site back, and a withdrawn link kept its rules on ports.

**Fix.** Sites report their endpoints, and a missing one counts as a missing gateway does: the machine is held back, the status names it, and no drain moves clients to it. An up-to-date machine of the same site now counts as another transit. A withdrawn link has no rule on ports.

**Cost.** While a removed service is gone from a site and not yet from the leader, that site counts as stale. A site that announces already, or starts while nobody leads, goes on announcing.

**Tests.** tests/faults/test_last_routes.py: `returns_without_a_new_service`, `drop_a_new_service`.
