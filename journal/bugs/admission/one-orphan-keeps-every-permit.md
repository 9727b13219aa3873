# After a crash, one long-poll kept the permits of every request that was cut off

**Found by** a model tester, who checked [the fix for a restart beside a frozen process](cap-after-restart-with-a-frozen-server.md).

**How it showed.** Answers took 1 s, at 42 a second and a cap of 100. The gateway was killed while one long-poll was open. The next run held 43 permits until that poll ended, and refused 180 of 504 requests.

**Cause.** All inherited permits were kept while any orphan was left. That was cheap while servers confirmed requests with a 100, and dear [once most did not](../proxy/expect-breaks-applications.md).

**Fix.** Each orphan keeps at most four. Only the requests of the last 0.25 to 0.5 s leave none, so at an even rate that covers a process that froze 0.7 s or more before the death.

**Cost.** A burst that reached a frozen process in the last half second is less often covered. That half second was already [a known limit](../../decisions/admission/cap-shares-and-door.md#limits-as-built).

**Why not one.** After the crash the next run sees one orphan, 40 permits and a server that answers probes. Either the orphan is a long-poll, and the 39 were answered. Or its process froze, and the younger requests
that it got lie unread behind resets. To leave an orphan for every request would tell these apart. But the kernel would then go on sending requests that had not arrived, after their keys were called lost, and a payment could run twice.

**Test.** `test_one_long_poll_does_not_keep_the_permits_of_all_that_a_crash_cut_off`. Its case with one permit is expected to fail.
