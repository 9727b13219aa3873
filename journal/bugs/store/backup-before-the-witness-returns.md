# A backup overwrites a good one before the node that knows better returns (open)

**Found by** a model tester. A store that lacked an acknowledged rule was trusted, and `rules backup` overwrote the file that had the rule. The hold began when the last node returned, and the restore then lost the rule. No site or gateway had lost its disk.

**Cause.** `Claims::are_enough` accepts nodes that all missed the rule, in three cases:

| The store | Who vouches for it | Who knows better, and is not awaited |
| --- | --- | --- |
| Forced, with a lost origin taken out of `mesh.toml` | The remaining gateway, which was away | The site |
| On an old disk | The only gateway, which was down when the rule was acknowledged | The site |
| On an old disk | A site that was cut off, and has no lease | The gateway |

**Test.** `tests/faults/test_backups_before_witnesses.py`. Each case passes if the two nodes return in the other order.
