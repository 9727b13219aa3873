# A restore brought back rules that had expired

**Found by** a model tester. A network inside a blocked one was protected for 10 s, and a backup was made. A restore after the expiry let that network in again. An expired `drop` came back in the same way.

**Cause.** `write_backup` (`src/rules/backup.cpp`) writes the time that a rule has left, and nothing says when that was.

**Fix.** A backup with expiring rules has a comment with its time, and a restore takes its age off them. The format is unchanged. Older backups restore as before. The cost is that time in which the controllers were down counts here.

**Test.** `test_a_restore_brings_back_no_protection_that_has_expired` in `tests/faults/test_operators_edits.py`.
