# A late restart broke the cap if the gateway's disk had been full

*The reboot that this entry leaves open is fixed by [copies at other nodes](../../decisions/admission/unconfirmed-requests-across-a-reboot.md), which need no sync before a request.*

**Found by** the developers, by reading [the fix for a late restart](cap-after-a-late-restart.md).

**How it showed.** The gateway's disk was filled, one of a server's two processes was frozen, and the gateway was killed. It started after the kernel had forgotten its connections. A cap of 100 saw 118.

**Cause.** Only the state directory listed the connections that might hold an unread request. And the number of such requests counted as written even if the write had failed, so it was not written when the disk had room again.

**Fix.** The runtime directory, which is in memory, has a copy of the list. Each copy has its own thread, so a disk that hangs does not hold up the other. The next run watches the connections of both. A failed write of the number is retried.

**Cost.** One more thread, and up to four small writes a second to memory. After a full or hung disk, its old list can keep up to four permits for each idle connection on it.

**Still open: a reboot before the disk takes a write again.** Then neither copy exists, and a cap of 100 saw 116. No try was made, since the next run has nothing to go by. It cannot tell that the disk was stale, and
a probe does not show one frozen process. To hold its whole share after every reboot would not help, because nothing would ever free it. The only fix is to send no request until the disk or another node has recorded it, which puts
a sync before every request and stops a gateway whose disk hangs.

**Tests.** `test_the_cap_holds_when_a_gateway_whose_disk_was_full_restarts_late`, whose case with a reboot is expected to fail, and `UnreadFile.IsWrittenOnceTheDiskTakesIt`. No test has a disk that hangs.
