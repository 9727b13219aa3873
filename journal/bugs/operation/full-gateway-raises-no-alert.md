# A gateway full of pools reset a third of all requests, and `status` said "open"

**Found by** a model tester. Ten equal merchants wanted 300 connections of a gateway that may have 200. For three minutes 35% of their requests were reset, and no alert fired.

**Cause.** Above 96% full, a source that holds more connections than are free has its handshakes reset. When all sources have pools, the gateway stays there, and never reaches
the 100% at which [it counted a lack of room](alarms-without-an-outage.md).

**Fix.** Such a reset counts as "no room" if the one before it, within 5 s, hit another source.

**Cost.** Two greedy addresses that keep a gateway that full for two minutes raise `SeawallOriginsRefusing`, even if all others are served.

**Still open.** These connections are completed and then reset, where release 0.2.0 refused them at the SYN. Sites do not know who holds many. To close the door
whenever several sources are refused would let two addresses shut out every newcomer.

**Tests.** `test_status_and_metrics_say_that_a_gateway_full_of_pools_has_no_room`. `test_a_gateway_full_of_pools_has_further_connections_refused_at_the_syn` is expected to fail.
