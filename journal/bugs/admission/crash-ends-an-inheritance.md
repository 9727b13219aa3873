# A crash of the heir, or restarts of its witnesses, ended an inheritance

**Found by** a model, reading the design's limits. The dead gateway's share of the cap then went unused.

**Cause.** A witness kept each gateway's last bequest only in its process.

**Fix.** It also keeps them in the runtime directory, written before each testimony.

**Still open.** A reboot ends it. A copy on disk would have to be synced before each testimony, since an outdated bequest could break the cap. A change of the nodes or the cap ends it too, since the old quorums then prove nothing. Deleting the dead gateway from `mesh.toml` frees its share.

**Test.** `test_an_heir_keeps_its_inheritance_when_it_and_its_witnesses_crash` in `tests/faults/test_shares.py`. `..._through_a_reboot` is expected to fail.
