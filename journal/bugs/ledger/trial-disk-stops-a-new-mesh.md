# A new mesh refused all keys because a gateway's disk had served a trial

**Found by** a model tester. Once a site or a controller had started a session, every range counted as lost for a retention.

**Cause.** A voter told the keepers its reach as soon as its disk was open, under the ledger that the disk named. To the controller, that was a ledger which [this one had replaced](new-nodes-forget-keys.md).

**Fix.** A voter names its roster's ledger, and says nothing until it has a roster. It casts no vote before that either.

**Since then** such a mesh [waits for the operator's word](../../decisions/ledger/founding.md#a-mesh-that-has-lost-its-profiles), and says so. No range counts as lost.

**Test.** `test_a_new_mesh_takes_keys_on_a_disk_that_a_trial_has_left`.
