# A gateway's restart went ahead without a leading controller

**Found by** a model tester. The controller died while a restart waited for a slow payment, or the quorum was lost 3 s before the command. The new program could not vouch for leases, so every site withdrew.

**Cause.** Only the start of a restart asked for a leader, and it took a word of up to 10 s ago for one.

**Fix.** The gateway asks again before it shuts its door, and before it parks its connections, and wants a word from the last 2 s. Without one it serves as usual, and gives up after 10 s, as it does for a slow disk.

**Limit.** A leader that dies in those 2 s is like one that dies just after the handover.

**Test.** `test_a_restart_gives_up_if_the_controller_has_just_died`.
