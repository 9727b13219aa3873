# Renaming a passthrough service resets its connections

**Found by** a model tester. Only the name changed, and a reload or a restart ended 6 of 6 connections. The manual says that they stay open unless their service is removed or moved.

**Cause.** A gateway knows a renamed service by its `former_name`, and `seawall init` refuses that setting with `protocol = "tcp"`.

**Fix.** A reload and a restart also go by the former names that `init` records for each service.

**Test.** `test_passthrough_links_outlast_a_new_name` in `tests/faults/test_renamed_links.py`.
