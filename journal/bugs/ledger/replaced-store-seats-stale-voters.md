# Paid keys run again when a recovered store has an old roster

**Found by** a model tester. Two voters stopped in turn, and payments went on without them. Then the store was lost, while the gateways that had those keys were down. The stale voters returned first. After `--force-store`, 20 to 29 of 60 retries ran again, with no `ledger force-change`. The same happens after `found --force`, and with no command at all if [two controllers return empty](../store/blank-majority-revives-a-stale-store.md). If one current gateway is up, every retry is replayed. Taking both dead controllers out of `mesh.toml` in one edit also runs keys again, although the manual says to change one at a time.

**Cause.** The new leader takes the newest roster that it hears for the last one. A stale voter knows that roster's open term, so a new term opens without the claims of the terms between. A site that stayed up throughout does not prevent it.

**Fix.** A claim in a later term is known, with its roster, in a majority of seats. So a store that replaces another opens no term while a majority of seats has a node that cannot tell: a gateway that is down or blank, or any controller. The roster records that the check has passed. Nothing is stored meanwhile, since a new version could hide the true one.

**Not taken.** The same check at every start of a store. One absent gateway at each of two origins would then stop all keys after a plain power cut.

**Cost.** After a forcing, keyed requests get 503 until those gateways return, or the operator runs `ledger force-change`.

**Tests.** All of `tests/faults/test_forgotten_rosters.py`.
