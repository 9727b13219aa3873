# One shard's half line hid another's request from `trace`

**Found by** a whole run of CI, in which `the_operator_is_told_when_the_access_logs_disk_is_full` failed once. The cause is by reading, since the test's files were gone.

**Cause.** The log checked for room without counting the lines that it was about to write, so a large batch could fill the disk in the middle of a line.
Only the shard that wrote it knew to begin with a line's end. Another shard's next line joined the half, and `trace` dropped both as malformed.

**Fix.** The check counts the batch. Something else can still fill the disk, so the search also begins an entry at its own opening, which no value can imitate.

**Test.** `LogSearch.FindsTheLineBehindAnotherWritersHalfLine`.
