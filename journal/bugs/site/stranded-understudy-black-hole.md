# A site that lost every gateway in a handover announced on

**Found by** a model tester. The site was cut off together with the controller while its understudy had the traffic. The route still stood after 25 s.

**Cause.** The controller kept renewing the understudy's lease, and only the daemon looked for gateways. It could not take over without one.

**Fix.** The understudy's gate also closes when no gateway is in reach.

**Test.** `test_a_site_that_is_cut_off_with_the_controller_in_a_handover_withdraws`.
