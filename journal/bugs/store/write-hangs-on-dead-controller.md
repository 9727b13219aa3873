# A command hung for a minute when its controller vanished

**Found by** a model tester, who cut the machine off during `rules sync`.

**Cause.** A call may take 120 s, and nothing told silence from work.

**Fix.** After 2 s without a byte, the client shakes hands on a second connection. Two failures end the call, and the next controller gets it. TCP's keep-alive would have missed a frozen process.

**Tests.** `test_a_write_outlives_the_controller_that_it_called`, `test_a_write_outlives_a_controller_that_freezes_during_the_call`.
