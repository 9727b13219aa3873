# IPv6 was never announced if the session came up before the address

**Found by** a model tester. Giving the interface an address, as the status advised, changed nothing. Changing the address ended IPv6 in silence.

**Cause.** BIRD chooses a channel's next hop when the session starts.

**Fix.** The keeper compares it with BIRD's list of the host's addresses. If it is missing or gone, the export filter names the interface's present one. If there is none, the family counts as lacking.

**Considered.** Restarting the session. That would take the other family's route for a moment.

**Cost.** One more question to BIRD in each poll. A keeper that `seawall restart` inherited from 0.4.0 lacks the fix until the site is stopped and started.

**Tests.** tests/faults/test_served_families.py: `the_address_that_the_interface_has_now`.
