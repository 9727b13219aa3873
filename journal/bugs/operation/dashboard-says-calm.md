# The dashboard says "Calm", and `status` "open", while clients are refused

**Found by** a model tester, in Chromium: with no site announcing, with a controller dead, and with 100 refusals a second, of which it showed 5.

**Cause.** The headline knew only some troubles. "Refused" counted only the cap's 503s. `status` looked at the cap's door, and not at sockets.

**Fix.** The headline counts every node, announcements, a siege, stale reports and all refusals: SYNs at the sites, and handshakes and 503s at the gateways.
`status` goes by the room that the gateway offers to the sites, and by its own last refusal.

**Wrong guess.** The gateway's own refusals seemed enough for `status`. The test showed that a full gateway refuses nobody itself: the sites do it.

**Cost.** Three more fields in a gateway's report.

**Tests.** `test_the_dashboard_is_not_calm_in_trouble` and `test_status_says_that_a_full_gateway_has_no_room`.
