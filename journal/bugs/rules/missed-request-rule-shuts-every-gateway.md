# A missed request rule shut every gateway

**Found by** a model tester. While the controllers reached the sites but not the gateways, a request rule expired or was added. Every request then got 503 `gateway_busy` until the cut healed. 0.4.0 served them.

**Cause.** Since [an earlier fix](stale-request-rules.md), a gateway that lacked the sites' rules served nobody. A digest could not tell it which requests the change concerned.

**Fix.** Sites send the released request rules to each gateway that lacks their version. The gateway judges by its own rules, less the `allow` rules that most sites lack, plus the sites' other rules. Their word lets nothing through and is not written to disk.

| Option | Outcome |
| --- | --- |
| Shut only while another gateway serves | Rejected. A blocked credential would pass again |
| Release nothing that most gateways lack | Rejected. One expiry would hold up every later packet rule |

**A second try.** At first the gateway's own `drop` rules still gave 403. A model tester showed that a client whose `allow` was widened then earned a ban, and that a pooled client stayed behind a lifted `drop`. Every `drop` now gives 503 `gateway_busy` while the gateway is behind, which closes the connection and counts towards no ban.

**Cost.** One new message. A lifted `drop` or a new `allow` waits for a controller. A gateway still refuses everyone between learning that it is behind and getting the text, such as just after a restart.

**Tests.** `tests/faults/test_rules_beyond_gateways.py`.
