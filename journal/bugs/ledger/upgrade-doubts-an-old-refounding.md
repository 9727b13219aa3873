# An upgrade stops keyed requests for a refounding that is long past

**Found by** a model tester. A store was founded again under 0.4.0, with both origins up. Later one origin is down, and the controller reboots into this release. Keyed requests get 503, and `ledger status` waits for that origin. Nothing runs twice.

**Cause.** A roster of 0.4.0 has no `checked_for`, so the new controller looks for missed terms as if the store had just been replaced.

**Fix.** When 0.4.0 found that its store had lost rosters, it raised the next version to the time. So a roster of 0.4.0 whose version is later than the founding was made after it, and is not checked.

**Left.** A forcing that lost no roster raised no version. That looks like a forcing just before the upgrade, so it is still checked.

**Test.** tests/faults/test_upgrades_after_refounding.py.
