# Changing an origin's gateways forgot a frozen server's backlog

**Found by** two model testers. A gateway was added, deleted or moved to another origin while a server was frozen. At the thaw the servers read up to 138 requests in a second, at a cap of 100.

**Cause.** A reservation followed the configuration at once, whatever its gateway had unread.

**Fix.** A gateway reserves the larger of its share and its unread requests. When one leaves, its siblings take the part that it kept, which bounds its unread requests, and hold that as they do a dead shard's. They do so when its reservation ends, since it may send until then. This needs no word from the one that left, and no new field. It does need a sibling that stays and learns of the change by a reload.

**Cost.** An added gateway is not ready while the backlog holds its share. The kept part of one that left is unused until every server has answered its probes.

**Tests.** `tests/faults/test_changed_gateways.py`.
