# A backup ran before the only witness of a rule had returned

**Found by** a model tester, in three ways. A store was forced or started from an old disk. A regular `rules backup` overwrote the good file before the loss was noticed, so the restore lacked an acknowledged rule.

**Cause.** One check cleared the store both to serve and to give backups, and it took the word of the gateways alone or of the sites alone. But a version can be acknowledged without either.

| The store | Who vouches for it | Who knows better, and is not awaited |
| --- | --- | --- |
| Forced, with a lost origin taken out of `mesh.toml` | The remaining gateway, which was away | The site |
| On an old disk | The only gateway, which was down when the rule was acknowledged | The site |
| On an old disk | A site that was cut off, and has no lease | The gateway |

**Fix.** A backup of the rules needs more (`Claims::are_proof`): half of the gateways and a site that came with rules, or every node. The store notes that once for each start from a disk.
The check for serving is unchanged, since a stricter one would keep a mesh dark after a power cut.

**Cost.** After the store restarts, backups fail while every site or most gateways are down, until `rules resume`.

**Test.** `tests/faults/test_backups_before_witnesses.py`.
