# A site vouches for the old store that filled it (open)

**Found by** a model tester of [the wait for a witness](backup-before-the-witness-returns.md). The controller returned on an old disk, the site was blank, and the one gateway with the last rule was down. Backups failed until the controller restarted. The next one overwrote the good file, and an acknowledged rule was lost.

**Cause.** Only the controller's memory has `came_with_rules`. After a restart, the site comes with the rules that the old store gave it.

**Not tried.** The site would have to keep, on its disk, whether the store that filled it was ever vouched for.

**Test.** `test_a_blank_site_never_vouches` in `tests/faults/test_recalled_state.py`.
