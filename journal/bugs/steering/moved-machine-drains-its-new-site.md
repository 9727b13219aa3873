# A machine from a drained site drained the whole site that it joined

**Found by** a model tester. That was the last transit, and nobody was served.

**Cause.** Stored orders named no site, and the leader takes back any drain that it seems to have lost.

**Fix.** Orders name their site. Another site's are not recalled, not taken from a sibling, and bar no new orders. Those that 0.4.0 stored name none, so the leader knows them by the stamp of a removed site's drain. `StateFile` now writes the orders, so a failed write is tried again.

**Considered.** Refusing any recalled drain of the last transit. Just after a store is lost no transit is sure, so that would lift real drains.

**Cost.** The machine stays drained until a leader or a sibling gives it orders.

**Tests.** tests/faults/test_last_routes.py: `from_a_closed_site`.
