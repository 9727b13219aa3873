# A service's limits passed too much, refused too early, and ranked nobody

**Found by** model testers.

| How it showed | Cause | Test |
| --- | --- | --- |
| A burst put twice `max_rps` into one second | The bucket saved a second's tokens on top of the rate | `test_max_rps_bounds_every_second` |
| 23 requests in progress at `max_in_flight = 4` | One that timed out gave up its place | `test_max_in_flight_holds_when_requests_time_out` |
| A lone merchant was refused at two thirds of `max_rps`, and links far below `max_connections` | Each gateway had a fixed part | `test_a_merchant_below_max_rps_is_not_refused`, `..._while_its_origin_has_places` |
| Links were reset while a farther origin had none | Sites were not told of a full service | `test_passthrough_links_go_to_another_origin_when_the_nearest_is_full` |
| 30 links at `max_connections = 20`, after a gateway was added | It did not know what its sibling held | `..._within_max_connections_when_a_gateway_is_added` |
| A partner fared like the bots | Only the queue for permits ranked requests | `test_a_partner_goes_first_at_a_services_limit` |
| A lender refused uploads, and an heir refused a slow route | Their limits followed the share that was left after loans, without inheritance | `test_a_gateway_that_lends_its_share_still_takes_uploads`, `test_an_heir_can_use_its_inheritance_for_a_slow_route` |
| The eleventh idle gRPC stream was refused | It counted as an upload after its answer had begun | `test_idle_grpc_streams_are_not_counted_as_uploads` |

**Fix and cost.** See [one table of limits](../../decisions/admission/one-table-of-limits.md). A burst for one of several services now waits too, where it was taken for a frozen application and refused.

**A request that left late.** On crowded cores `test_max_rps_bounds_every_second` once saw 11 requests for 10. A request counted from 0.1 s after its grant, however late it left. With SYNs to the server lost for half a second, 20 arrived in one second. It now counts from 0.1 s after it leaves, and keeps its place while it connects. `test_max_rps_holds_when_connections_to_the_server_are_slow` shows it.

**Still open.** A server that leaves requests unread for over 0.1 s can read more than `max_rps` in a second. By default a gateway cannot tell that from a slow handler. Counting from the response would leave a service that takes 1 s half of its `max_rps`, which `test_a_slow_service_is_not_refused_below_max_rps` forbids. So `test_max_rps_holds_for_a_server_that_reads_late` is expected to fail.

`test_max_rps_bounds_every_second` must pass. It taps the application's host, and counts a request that was read over 0.1 s late from its delivery.
