# Health checks swamped the rig's own server

**Found by** CI. `status_follows_a_gateway_with_many_servers_that_close_their_connections` twice failed to bring its service up.

**Cause.** Its 16 services of 36 servers get 576 health checks a second. The rig's Python server starts a thread for each, and fell behind on slow cores. The gateway rightly found that the servers were not reading.

**Fix.** The test uses nginx, with the same services, servers and checks.
