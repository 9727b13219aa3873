# A repeated restore counts an outage (open)

**Found by** a model tester. After a lost store, a restore [kept a block whose time had stood still](restore-counts-an-outage.md). The same command, repeated at once, lifted it.

**Cause.** `ControllerLogic::standstill_s` is zero once the first restore has ended the hold.

**Test.** `tests/faults/test_restored_lifetimes.py`.
