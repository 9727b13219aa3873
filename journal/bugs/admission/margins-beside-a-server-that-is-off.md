# Permits stay held while any server is off (open)

**Found by** a model tester, in the fixes that keep unread requests counted. With one of two servers off, an origin used 88% of its cap after its gateway rebooted, and 66% after a new gateway was added and a dead one deleted. 0.4.0 used all of it in both cases.

**Cause.** The most that may be unread is held until every server answers a probe, and one that is off never does. After a reboot, that includes a margin of an eighth. For the deleted gateway it was its whole share, since its last bequest was made on the terms from before the first reload.

**Fixed in part.** A sibling now remembers the terms of that bequest, which raised 66% to 78%. The new gateway never heard the dead one, and still holds its part of the whole share.

**Not taken.** Holding nothing for a gateway that was never heard: a sibling that crashed has not heard it either, and the cap would break. The record and the bequest should name the servers that were already barred, as the file `barred` does.

**Tests.** The two `while_a_server_is_off` tests in tests/faults/test_usable_cap.py. The second one's bound was first guessed as 80%, before the new gateway's part was understood. It is 72%, which fails without the partial fix.
