# A stalled disk and any order took a site dark

**Found by** a model tester. Nothing was served for the 6 s of the stall, and the lease lapsed.

**Cause.** Orders were written and synced on the event loop.

**Fix.** A thread writes them, in order.

**Cost.** A site that crashes before the write starts with the orders before, until the leader repeats them.

**Test.** `test_a_site_whose_disk_hangs_obeys_orders_and_serves`.
