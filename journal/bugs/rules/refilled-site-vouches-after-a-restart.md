# A site vouches for the old store that filled it

**Found by** a model tester of [the wait for a witness](backup-before-the-witness-returns.md). The controller returned on an old disk, the site was blank, and the one gateway with the last rule was down. Backups failed until the controller restarted. The next one overwrote the good file, and an acknowledged rule was lost.

**Cause.** Only the controller's memory had `came_with_rules`. After a restart, the site came with the rules that the old store had given it.

**Fix.** A site or gateway that starts with an empty disk calls itself unproven, and notes that in `rules-version`. Its word counts for a backup only once it has caught up with a store that was already fit to give one. The store cannot keep this note, because its old disk may be put back a second time.

**Cost.** One added field in each ask and answer. 0.4.0 ignores a `rules-version` that has the mark.

**What is left.** Once every node has been heard and none objects, a backup is given. So a rule is still lost if every node that had it has lost its disk.

**Test.** `test_a_blank_site_never_vouches` in `tests/faults/test_recalled_state.py`.
