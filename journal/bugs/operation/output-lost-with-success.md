# A command reports success although its output is lost

**Found by** a model tester. `steering export > FILE` on a full disk exited 0 with an empty file. `rules backup LINK` replaced the link and left its target old.

**Cause.** Standard output was never flushed and checked. Files are replaced by renaming, which knows no links, and would also replace a pipe or a device.

**Fix.** The flush is checked. A link is followed, and anything else that is not a file is refused. It costs a few `stat` calls for each file written.

**Tests.** `test_output_to_a_full_disk_fails`, `test_a_backup_to_a_symbolic_link_reaches_its_target` and `test_a_backup_leaves_a_pipe_in_its_place`.
