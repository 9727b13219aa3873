# A second restart forgot the unsent keys

**Found by** a model tester. A gateway was killed with claims that it had not sent, started while cut off, and was restarted. 5 to 11 of 20 keys stayed held.

**Cause.** The table of unsent attempts was deleted once read, and their releases lived only in memory until a voter had them.

**Fix.** Releasing twice is harmless, so there is no need to learn when a release is stored. Each run writes the newest 65,536 orphans after its own table, where 0.2.0 does not look.

**Cost.** Up to 2 MB more of the runtime directory, and as many releases at each start.

**Tests.** `UnsentAttempts.OutliveARunThatCouldNotReleaseThem`; tests/faults/test_ledger_upkeep.py: `freed_after_two_restarts`.
