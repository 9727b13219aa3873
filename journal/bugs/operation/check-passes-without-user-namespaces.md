# `check` passed a gateway's host that allowed no user namespaces

**Found by** a model tester. With `user.max_user_namespaces = 0`, `seawall check` exited with 0. The gateway never got a shard, and its log gave no cause.

**Cause.** `check_machine` examines nothing of a gateway's kernel.

**Fix.** As root, `check` makes a shard's namespaces and adds a route with BBR there. On every node it also checks the processor.

**Cost.** None.

**Test.** `test_check_notices_a_host_that_allows_no_user_namespaces` in `tests/faults/test_false_successes.py` fails on 0.4.0.
