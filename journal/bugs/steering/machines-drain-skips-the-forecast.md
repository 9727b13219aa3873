# A machine's drain could take the last IPv6 route, or overload its site

**Found by** a model tester. `drain ams` and then `drain mad-2` both passed, and mad became 160% full.

**Cause.** A machine's drain looked only at usable links and the last second's load.

**Fix.** It must leave each link its families, and it goes through the same forecast as a site's, with the capacity that it leaves.

**Cost.** It takes as long as a site's drain.

**Tests.** tests/faults/test_last_routes.py: both `a_machines_drain`.
