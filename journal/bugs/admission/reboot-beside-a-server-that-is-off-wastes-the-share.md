# After a reboot beside a server that is off, a gateway lent nothing and used 88% of its share

**Found by** model testers.

**Cause.** It lent nothing until every server had answered a probe. It also held as many permits as other nodes had on record for it, and that number had a margin of an eighth of the share.

**Fix.** It lends once it has that record, since the permits that it holds then cover the earlier boot. The margin follows the number of unread requests, from a thirty-second of the share up to an eighth.

**Cost.** A burst on an idle gateway waits sooner for a round trip to the nodes that hold the record.

**What is left.** A gateway that was busy with slow requests still holds the wide margin. One for which no node has a record still lends nothing.

**Tests.** `test_a_gateway_that_reboots_while_a_server_is_off_lends_its_share` and `..._uses_its_cap`.
