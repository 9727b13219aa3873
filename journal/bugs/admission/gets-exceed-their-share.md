# GETs at several gateways took more than their share of `max_in_flight`

**Found by** CI's `test_long_polls_at_every_gateway_leave_places_for_payments[3]`, which saw 19 polls for 18 in 2 of 30 runs.

**Cause.** The limit itself is divided by claims that all siblings have heard. The GETs' three quarters were only compared with what the siblings
had last reported, so two gateways could each take the last place within one tick.

**Fix.** That share is a `Division` of its own, and a shard counts before it looks, as for the other limits.

**Not taken.** Three quarters of each gateway's part do not add up: a part shrinks to what is held, and polls stay. Claiming four places for every
three polls would keep the last quarter from the siblings' payments.

**Cost.** One more claim in a report for each limited service. Beside a sibling of 0.5.0, a gateway's GETs keep to its even part.

**Tests.** `ServiceLimits.LongPollsAtEveryGatewayTakeExactlyTheirShare`, and the fault test, which is again as strict as it was.
