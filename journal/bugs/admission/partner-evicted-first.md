# A partner was evicted first

**Found by** a model tester. It lost 23 of its 30 busy connections, and idle strangers none.

**Cause.** Exempt sources' repeats are not counted, so they looked like hoarders, and eviction knew no exemption.

**Fix.** Eviction passes over them. It asks at that moment, so a reload or a change of `protected` covers open connections.

**Test.** tests/faults/test_held_by_clients.py: `a_partner_keeps_its_connections`.
