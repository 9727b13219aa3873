# `check` passed a gateway's host that allowed no user namespaces

**Found by** a model tester. With `user.max_user_namespaces = 0`, `seawall check` exited with 0. The gateway never got a shard, and its log gave no cause.

**Cause.** `check_machine` examines nothing of a gateway's kernel.

**Fix.** It is not fixed yet. One try had `check` make a shard's namespaces and add a route with BBR. It passed this test, but failed the deployment guide and three other tests of `check`, and was taken back.

**Test.** `test_check_notices_a_host_that_allows_no_user_namespaces` in `tests/faults/test_false_successes.py` is expected to fail.
