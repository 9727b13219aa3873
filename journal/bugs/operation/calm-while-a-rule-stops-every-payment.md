# Status is calm while a rule stops every payment

**Found by** a model tester. Neither rule needed `--force`, and status said calm under both.

| Rule | Payments | Cause |
| --- | --- | --- |
| `limit 1 requests every 1m` | 99 of 100 got 429 | Status [leaves out rejected requests](limit-rule-pages-for-full-origins.md), whatever their share. 0.4.0 notices this outage. |
| `drop 100.64.0.0/10`, added while no connection was open | All 300 timed out | Blocked packets count only towards a flood, which takes over 1,000 a second. |

**Fix.** While the mesh answers nobody, status names the furthest step that three or more clients a second reach: a rejected request, a connection, a SYN or a blocked packet. This replaces the check for SYNs alone.

**Cost.** An idle mesh is not calm while a blocked address keeps trying. A rule that lets a few payments through is still not noticed.

**Test.** `test_status_is_not_calm_while_a_rule_stops_every_payment`.
