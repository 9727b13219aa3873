# Long polls at three gateways took all of `max_in_flight`

**Found by** a model tester. Of 24 places, GETs held 18 with one gateway, 23 with two and 24 with three. Every payment then got 503.

**Cause.** `Limits::places_for` allows three quarters of a gateway's own part even when the origin's three quarters are taken. That part is whatever its siblings' GETs have left.

**Fix.** A request that may last needs room under both bounds: three quarters of the origin's places, and its gateway's part less a quarter of the even part.

**Cost.** Such a request also waits while brief ones at the siblings hold those three quarters, as it does at a lone gateway.

**Test.** `test_long_polls_at_every_gateway_leave_places_for_payments`.
