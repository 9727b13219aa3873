# A graceful withdrawal got the route damped

**Found by** a model tester. The planner booked 1,964 points, and FRR 2,477, so the route was suppressed for 26 minutes.

**Cause.** Tagging the route first is an update of its own, worth 500 points.

**Fix.** A withdrawal on such a link costs 1,500.

**Cost.** Failures on such a link are charged that too, although they are not graceful. After two recent prepend changes the planner will not withdraw such a link, so a flood stays on it until the
penalty has halved, in 15 minutes, or an operator drains the site or forces a pin. The script that showed the bug waits for that withdrawal, and so now stops in its set-up.

**Test.** `test_a_graceful_withdrawal_does_not_get_the_route_damped`, `HelmTest.AGracefulWithdrawalCostsAnUpdateMore`,
`OneFloodedSite.IsWithdrawnGracefullyOnlyIfTheRouteWillNotBeDamped`, and `test_a_pin_that_would_be_damped_is_refused_and_leaves_other_ways`.
