# A `ledger.key` that was replaced during the upgrade ran every paid key again

**Found by** a model tester: 40 of 40, with no refusal.

**Cause.** Earlier releases kept no record of the secret, so the first that a gateway reported got in.

**Fix.** While the record is empty, a gateway tries its secret on the last answer on its own disk. If that does not open, it refuses keyed requests, and its secret is recorded only by `force-keys` or
once that answer's key has expired. A disk of another ledger does not count, or a machine from a trial would stop a new mesh.

**Cost.** Until the record has an entry, a gateway takes no keys while its disk is opening.

**Left.** A gateway with no answer on its disk has no evidence. Its secret gets in, and then the other gateways accept it too: a model tester added one gateway in an upgrade with a fresh `init --out`, and 20 of 20 keys ran again.
Letting one gateway's doubt stop all would let one stale disk stop a mesh that is right, and the new gateway may well report first. No code was tried.

**Test.** `test_a_ledger_key_that_is_replaced_in_the_upgrade_waits_for_force`, and `upgrade_with_new_profiles`, whose case `one_new_disk` is expected to fail.
