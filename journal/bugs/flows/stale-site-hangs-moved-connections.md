# A site that missed a new gateway hung the connections that moved to it

**Found by** a model tester. It returned with its old file, `status --wait` passed, and after a drain half of the connections hung.

**Cause.** Nothing compared a site's gateways with those that run.

**Fix.** Sites report their gateways. For one that lacks a running gateway, the leader names it in `status`, refuses unforced drains that would rely
on it, and does not let it begin to announce while a site that knows every gateway has a transit.

A site that announces already goes on: while a file is handed out every site is in that state, and the first to reload would draw all traffic. So the
new gateway waits instead. Orders list the gateways that every announcing site knows, and sites give new connections to another only when none of those wants any.
Listing the known ones, not the unknown, makes this hold in any order of reloads.

Connections that the new gateway takes as the only one with room, or from an understudy, which has no orders, are [reset](lost-flows-hang.md) if they move to such a site.
Refusing them would turn one missed reload into an outage.

**Cost.** Four bytes for each gateway in orders, and eight in reports. A new gateway stays idle until the last announcing site has reloaded and a leader has heard so.

**Test.** `test_no_drain_moves_connections_to_a_site_that_missed_a_gateway`,
`test_a_site_that_returns_without_a_new_gateway_announces_only_as_the_last_resort_or_once_reloaded`,
`test_a_failure_hangs_no_connection_at_a_site_that_missed_a_gateway` and `..._missed_the_only_gateway_with_room`.
