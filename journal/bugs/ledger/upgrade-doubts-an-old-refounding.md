# An upgrade stops keyed requests for a refounding that is long past

**Open.** Found by a model tester. A store was founded again under 0.4.0, with both origins up. Later one origin is down, and the controller reboots into this release. Keyed requests get 503, and `ledger status` waits for that origin. Nothing runs twice.

**Cause.** A roster of 0.4.0 has no `checked_for`, so the new controller looks for missed terms as if the store had just been replaced.

**Test.** tests/faults/test_upgrades_after_refounding.py is expected to fail.
