# A slow route can be refused below 1/(1+T) of the cap (open beside another service)

**Found by** a model tester. Release 0.2.0 served the second case without a refusal.

**How it showed.** Answers took 1 s, on one route, with no 100. With one service, 93% of half the cap was served. Beside a second, idle service, requests waited, and 14 of 1,395 got 503 in 30 s.
With all clients at one of three gateways, 65 of 520 got 503 at 80%.

**Cause.** Every request in flight is unconfirmed, and three limits count those. A gateway may have only its own share unconfirmed, whatever it borrows, or a freeze could break the cap. One of several services may have half of that.
[One route](stuck-handlers-keep-permits.md) may have three quarters of the first, and seven eighths of the second.

**Fix, for the three gateways.** The siblings have room for unconfirmed requests, and cannot lend it: a borrower that froze would keep it. So the request goes to them, by a detour, when no other origin has room.
It costs what any detour does, and a route that sticks now takes its three quarters at every gateway of the origin, whichever its clients use.

**Not fixed, beside another service.** At 1 s the route needs 47 of the 50 that its service may have unconfirmed, and at 1.5 s more than 50. Up to the moment that it sticks or freezes it looks the same as one that will go on answering.
So it cannot have them while a stuck route leaves room to its service and a frozen service leaves half to the others. A permit cannot be taken back, so whatever a slow route may hold, it keeps if it sticks. To lift the limits while a route is being answered would let one that slows down and then sticks shut its service again.
To raise a service's half would take from the others when it freezes. `expect_continue = true` avoids all three where the server bears it.

**Tests.** `test_a_slow_route_is_served_though_all_its_clients_are_at_one_of_three_gateways`. `test_one_route_that_answers_in_a_second_can_use_half_of_the_cap_beside_an_idle_service` is expected to fail.
