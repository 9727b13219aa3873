# A site that missed a new gateway hung the connections that moved to it

**Found by** a model tester. It returned with its old file, `status --wait` passed, and after a drain half of the connections hung.

**Cause.** Nothing compared a site's gateways with those that run.

**Fix.** Sites report their gateways. For one that lacks a running gateway, the leader names it in `status`, refuses unforced drains that would rely
on it, and does not let it begin to announce while a site that knows every gateway has a transit.

**Open.** A site that announces already goes on, and connections of that gateway hang if a failure or a flood moves them there. Withdrawing it is
unsafe: while a file is handed out every site is in that state, and the first to reload would draw all traffic.

**Cost.** Four bytes for each gateway in every report.

**Test.** `test_no_drain_moves_connections_to_a_site_that_missed_a_gateway`,
`test_a_site_that_returns_without_a_new_gateway_announces_only_as_the_last_resort_or_once_reloaded`; expected to fail:
`test_a_failure_hangs_no_connection_at_a_site_that_missed_a_gateway`.
