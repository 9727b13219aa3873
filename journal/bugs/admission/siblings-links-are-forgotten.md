# An edit or a short pause let an origin exceed `max_connections`

**Found by** a model tester. One of two gateways held all 8 links. The origin had 12 after that gateway paused for 2 s, and also after the value was raised to 9 and the gateways reloaded in turn.

**Cause.** A sibling's claim is unknown after a second of silence, or while it has another value. `Division::update` then takes the even part, whatever the sibling last held.

**Fix.** A claim no longer depends on the limit's value. What a silent sibling last held stays taken until its session ends, after 10 s.

**Cost.** A dead gateway's places in flight are unused for those 10 s. A longer silence still lets the limit be exceeded.

**Test.** `test_links_that_one_gateway_holds_still_count_at_its_sibling`.
