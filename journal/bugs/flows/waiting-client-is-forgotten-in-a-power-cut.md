# A client that only waited got no reset after a power cut

**Found by** a model tester. The site and the gateway lost power, and the gateway's `flows.log` lacked the connection.

**Cause.** That file is synced once a second, and only sites and gateways had a copy of the directory.

**Fix.** Controllers keep a copy too, and offer it to a gateway that has just started.

**Cost.** A controller spends as much memory and traffic on the directory as a site does.

**Still open.** If the controllers lose power too, a connection from the last second is forgotten. Leaving its bytes unacknowledged until the sync would put the disk on every new connection's path. That was not tried.

**Test.** `test_a_client_that_only_waits_is_reset_after_a_power_cut_that_lost_the_log_of_flows` in `tests/faults/test_paths.py`. Its case `every_node` is expected to fail.
