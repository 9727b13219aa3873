# `max_rps` and passthrough `max_connections` did not hold for the whole origin

**Found by** a model tester. With three gateways and `max_rps = 30`, a client at under 20 a second had 81 of 200 refused. A dead gateway's part stayed unused. Links were reset at a full origin while farther ones had none. After a second gateway had joined, 30 links worked under a limit of 20.

**Cause.** Each gateway gets a fixed part, which is neither lent nor inherited. Siblings do not learn each other's use, and sites are not told of a full service.

**Fix.** See [the fix and its cost](service-limits-too-high-and-too-low.md).

**Test.** `test_a_merchant_below_max_rps_is_not_refused`, `test_a_passthrough_link_is_not_refused_while_its_origin_has_places` and `test_passthrough_links_stay_within_max_connections_when_a_gateway_is_added` in `tests/faults/test_service_limits.py`.

**Still open.** A link that comes just as its origin fills is refused, since the site has yet to hear of that and passthrough has no detours. In the tester's two cases, 1 of 25 and 3 or 4 of 40 links are refused; 15 of 25 were before. `test_no_passthrough_link_is_refused_just_as_its_origin_fills` is expected to fail.
