# Renaming a lone controller destroyed its store

**Found by** a model tester; 0.2.0 had it too. The controller resumed from its disk under the new name, and etcd then panicked at every start with "removed all voters".

**Cause.** The leader removes members whose names `mesh.toml` lacks, and its own still bore the old name.

**Fix.** A leader first gives its own member its present name. That also lets the others reach it when several controllers are renamed at once.

**Test.** `test_controllers_keep_their_store_when_they_are_renamed`.
