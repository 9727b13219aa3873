# `check` passed a gateway's host that allowed no user namespaces

**Found by** a model tester. With `user.max_user_namespaces = 0`, `seawall check` exited with 0. The gateway never got a shard, and its log gave no cause.

**Cause.** `check_machine` examines nothing of a gateway's kernel.

**Failed try.** `check` set up a whole shard's namespaces. That writes to `/proc/sys`, which is read-only in a container, so the deployment guide failed.

**Fix.** As root, `check` makes the two namespaces and does nothing in them.

**Test.** `test_check_notices_a_host_that_allows_no_user_namespaces` in `tests/faults/test_false_successes.py`.
