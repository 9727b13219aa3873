# `seawall restart` ended a healthy node whose successor could not start

**Found by** model testers, with a taken `site_http` port, an access log in a missing folder, and another XDP program on one of two uplinks.

**Cause.** Each was fatal at a start, and none was tried before the hand-over. By reading, a site that was not ready tried nothing at all.

**Fix.** Each now costs only itself, and shows as an unmet need, since a port can be taken after any trial. A restart is refused beforehand for a new address or port that is not free, another mesh's profile, a bad log or a bad `ledger.key`. A gateway that is ready also refuses what a reload would. A site that is not ready first sees the new program live for 2 s.

**Cost.** `systemctl start` succeeds with those three faults, and only status and the log show them. It still fails if no uplink takes the filter. The first version lost that, and broke a unit test.

**Tests.** tests/faults/test_harmless_mistakes.py: `cannot_work`, `without_its_port`, `another_xdp_program`, `not_ready`.

**A mistake on the way.** At first a restart also refused a whole new `ledger.key`, as a reload does. That broke the manual's way of replacing the secret, and a tester's case showed it.
