# A refused restore had already deleted lists

**Found by** a model tester. It exited with 2, with `protected` gone and the rest half restored. A backup that fitted the capacity could be refused too.

**Cause.** The command made one write for each list.

**Fix.** A restore is one write, and the guards judge its end.

**Test.** `test_a_refused_restore_changes_nothing`, and `BookTest.ARestoreIsJudgedByItsEndAndARefusedOneChangesNothing`.
