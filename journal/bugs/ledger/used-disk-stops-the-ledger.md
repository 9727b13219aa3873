# A gateway with another mesh's disk stopped the ledger

**Found by** a model tester. A machine from a trial mesh was added with its state directory, and all 256 ranges refused until forced.

**Cause.** Its cached roster had the higher version, and every node takes the highest from any other.

**Fix.** The cache carries a hash of the mesh's authority, and another's is ignored. One that 0.2.0 wrote has none, and is believed only once a peer shows a roster of the same ledger. At first it was enough that it named this node, which a trial's does.
Refusing to start would also stop a mesh whose authority was lost and made anew, and the cache is never needed.

**Cost.** If the store is lost just as every node restarts from 0.2.0, the ledger is founded anew on their disks, and retirements are forgotten.

**Test.** tests/faults/test_ledger_store.py: `a_disk_from_another_mesh`, `wrote_in_another_mesh`.
