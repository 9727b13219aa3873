# A `ledger.key` that was replaced during the upgrade ran every paid key again

Superseded in part by [proving the key](../../decisions/ledger/proving-the-ledger-key.md).

**Found by** a model tester: 40 of 40, with no refusal.

**Cause.** Earlier releases kept no record of the secret, so the first that a gateway reported got in.

**Fix.** While the record is empty, a gateway tries its secret on the last answer on its own disk. If that does not open, it refuses keyed requests, and its secret is recorded only by `force-keys` or
once that answer's key has expired. A disk of another ledger does not count, or a machine from a trial would stop a new mesh.

A gateway with no answer on its disk had no evidence at first. Its secret got in, and then the others accepted it too: a model tester added one gateway in an upgrade with a fresh `init --out`, and 20 of 20 keys ran again.
It now tries the first answer that it copies, and goes without evidence only once it has copied all there is. That needs nothing of the controllers or the other gateways, which may still run 0.2.0.

**Cost.** Until the record has an entry, a gateway takes no keys while its disk is opening, nor with an empty one until it has a seat and has caught up.

**Left.** Keys whose answers have all expired are no evidence, and nor is a disk from another ledger. A key is a hash under the secret, of a text that is not stored, so it cannot be tried. `noticed_without_answers` is expected to fail.

**Tests.** `test_a_ledger_key_that_is_replaced_in_the_upgrade_waits_for_force`, `test_an_upgrade_with_new_profiles_runs_no_key_twice`.
