# A ban that the operator had removed still reset its address

**Found by** a model tester. `rules remove --list abusers` was acknowledged, and `explain` said that the address passed. On an idle mesh, it was still reset after its handshake 20 s later.

**Cause.** `Weigher::weigh_connection` asks the gateway's own record of bans, which does not follow the list.

**Fix.** See [the fix and its cost](bans-that-could-not-be-lifted.md).

**Test.** `test_an_address_is_served_again_once_its_ban_is_removed` in tests/faults/test_lifted_bans.py.
