# A fresh backup could not be restored

**Found by** a model tester, who took it within a second of adding a rule `for 3650d`.

**Cause.** A rule gets a second more than it was given, so that it never ends early. The backup held that, which is over the longest lifetime.

**Fix.** A backup holds at most the longest lifetime. In an older file, the refusal names the line to edit.

**Test.** `BookTest.ABackupOfTheLongestLifetimeCanBeRead`.
