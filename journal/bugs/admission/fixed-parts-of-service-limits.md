# `max_rps` and passthrough `max_connections` did not hold for the whole origin

**Found by** a model tester. With three gateways and `max_rps = 30`, a client at under 20 a second had 81 of 200 refused. A dead gateway's part stayed unused. Links were reset at a full origin while farther ones had none. After a second gateway had joined, 30 links worked under a limit of 20.

**Cause.** Each gateway gets a fixed part, which is neither lent nor inherited. Siblings do not learn each other's use, and sites are not told of a full service.

**Fix.** See [the fix and its cost](service-limits-too-high-and-too-low.md).

**Test.** `test_a_merchant_below_max_rps_is_not_refused`, `test_a_passthrough_link_is_not_refused_while_its_origin_has_places` and `test_passthrough_links_stay_within_max_connections_when_a_gateway_is_added` in `tests/faults/test_service_limits.py`.

**Links just as an origin fills.** The tester's two cases still had 1 of 25 and 3 or 4 of 40 links refused, since sites heard of a full origin only at the next tick. Now a shard that takes its gateway's last place says so at once. For up to 0.5 s sites then prefer other origins, or else its siblings. It is only a preference: closing the door would refuse short links that a brief wait would serve. Both cases pass, as does `test_no_passthrough_link_is_refused_just_as_its_origin_fills`.

**Cost.** Some links go to a farther origin while a sibling has places. The beacon has a new field, which 0.4.0 ignores.

**Still open.** A link whose SYN is answered before that news reaches its site is refused, as in a burst. Its cookie names the gateway, so no other can take it. A detour was not built: the link would depend on two gateways for life, and survive the restart of neither. `test_no_passthrough_link_is_refused_when_a_burst_fills_its_origin` is expected to fail.
