# `steering import` ignores unknown keys

**Found by** a model tester. A plan written by hand with `"drain"` for `"drained"` was "in force", and the site still announced.

**Cause.** The reader looked only for the keys that it knew.

**Fix.** An import with any other key is refused, and the error lists the keys. Both releases exported only those. The stored state is read as before.

**Cost.** A plan cannot carry a key as a comment.

**Tests.** `HelmTest.RefusesPlansThatAreNotForThisMesh`, and `test_the_backups_of_a_release_restore_whole` for old exports.
