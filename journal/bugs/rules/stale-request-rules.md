# A gateway served by old request rules, or by none

**Found by** two model testers. A blocked credential passed at a gateway that had a new disk during a hold, that restarted without controllers on an old or once full disk, or that reached only the sites.

**Cause.** Nothing told such a gateway that it was behind.

**Fix.** Sites get request rules in the same log. Each ask now carries a digest of the newest released ones. A gateway that no controller vouches for, and that most sites contradict, drains and answers 503.

| Option | Outcome |
| --- | --- |
| Shut the door until the controllers have spoken | Rejected. A restart without controllers would cost a gateway whose rules are right |
| Compare version numbers | Rejected. A packet rule's expiry would stop a cut-off gateway, and controllers that died while a version spread could stop all of them |
| Copy the rules from another gateway | Rejected. It does not help one that reaches only sites |

**Cost.** Such a gateway serves only partners until [a site sends it the rules](missed-request-rule-shuts-every-gateway.md). Sites of 0.4.0 send no digest.

**Tests.** The three tests of gateways in `tests/faults/test_replaced_stores.py`.
