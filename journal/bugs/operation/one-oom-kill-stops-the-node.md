# The kernel's killing one child for memory stops the whole node

**Found by** a model tester, by reading. The units left `OOMPolicy=stop`, so systemd would stop a daemon that can replace its own worker, BIRD or etcd.
A gateway would first drain, for up to 12 minutes.

**Fix.** `OOMPolicy=continue`. It costs nothing: a daemon that is itself killed still restarts.

**Test.** `test_the_unit_outlives_a_child_that_is_killed_for_memory` checks only the policy that systemd has loaded. No real kill for memory was tried.
