# A partner was refused at `max_rps` while strangers were served at other gateways

**Found by** a model tester. It sent 20 requests a second through one gateway, at a limit of 30 that strangers were flooding. With three gateways, nearly half were refused.

**Cause.** Requests are ranked only within a gateway. `Division` gives equal parts to siblings that all want more.

**Fix.** A claim says how many places its gateway's partners need, and those are given out first. A request that loses the last place to another shard goes back into line. It had been refused.

**Cost.** Two more atomic additions for a partner's request.

**Test.** `test_a_partner_at_one_gateway_goes_before_strangers_at_the_others`.
Its case with one gateway has no mark, and failed in one run of three: one of 240 requests got 503 `gateway_busy`.
By reading, `Shard::grant` refuses at once if another shard took the last place first. That was not traced.
