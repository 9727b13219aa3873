# Sites dropped the connections of a service that had been moved or removed

**Found by** two model testers. After the reload, payments in flight ran and got neither answer nor reset.

**Cause.** The filter took the old port for closed, and the site withheld replies from an undeclared endpoint.

**Fix.** The filter keeps a removed endpoint for all but SYNs. A site lets out a reply if the directory has its flow and its source lies in the mesh's prefixes, so an origin's address still cannot leave.
The gateway ends those connections in order.

**Limit.** A site that starts with the new file lets the answers and resets out, but takes nothing more from those clients.

**Tests.** `test_a_site_carries_the_open_connections_of_a_service_that_has_moved` and `OldFlows.OfARemovedServiceStillGetTheirAnswers`.
