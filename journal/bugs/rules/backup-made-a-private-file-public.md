# A backup made a private file readable by all

**Found by** a model tester. `rules backup` turned a file of mode 0600 into 0644, and `rules backup -` wrote a file named `-`.

**Cause.** It replaces the file with a new one, which got the default mode. `steering export` did the same.

**Fix.** Both keep the old file's permissions, and take `-` for standard output.

**Test.** `test_a_backup_keeps_a_private_file_private` in `tests/faults/test_backups_in_outages.py`.
