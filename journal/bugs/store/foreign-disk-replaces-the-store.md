# A disk from another mesh replaced the store

**Found by** a model tester. A machine from a later trial mesh took the place of one of three controllers, with the right profile and its old state directory. The healthy two
joined its store and deleted their own. As a gateway, such a machine put the rule log on hold.

**Cause.** A later [founding](../../decisions/store/store-epochs.md) outranks all, and nothing tied an epoch, a gateway's mark or its rule version to a mesh.

**Fix.** Those files carry a hash of the authority, as the [ledger's](../ledger/used-disk-stops-the-ledger.md) do. A gateway ignores another's. A controller counts as the oldest of disks but keeps its data,
so a mesh whose authority was made anew still has its rules.

**Cost.** Under a new authority, gateways do not remember how far the store had come: the first start needs every controller, and a store that was lost at the same time goes unnoticed.
A gateway's files from 0.2.0 have no hash, and are believed.

**Tests.** tests/faults/test_store_disks.py: `a_machine_from_another_mesh` and `its_authority_is_made_anew`.
