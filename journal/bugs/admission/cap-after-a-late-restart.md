# A late or second restart beside a frozen process broke the cap

**Found by** the developers: the late start when they [first dealt with frozen processes](cap-after-restart-with-a-frozen-server.md), and the second restart by reading that fix.

**How it showed.** One of a server's two processes was frozen, and the gateway was killed. It started after the kernel had forgotten its connections, or was killed again after that. A cap of 100 saw 118 and 122.

**Cause.** A run learnt only from the kernel which connections might hold an unread request.

**Fix.** A worker names the connection of each request that has arrived and been unconfirmed for 0.25 s. A thread of the main process writes them to `unconfirmed` in the state directory, with those that it is still watching for an earlier run.
Each has the time until which the kernel would keep it, and the file has the boot's identifier. The next run asks the application's kernel about those whose time has passed.

**Turned down.** Asking about all of them would be simpler. But after every crash it would open a connection for each, and keep permits for those whose ports are still taken.

**Cost.** Up to four small writes a second, with `fsync`, while some answers take over 0.25 s. No request waits for them. After a power cut, a connection that was answered just before it and then left idle keeps up to four permits until the application closes it.

**Limits.** A gateway that returns with another address cannot ask. The fault test makes the kernel forget, and does not reboot it.

**Tests.** The last two cases of `test_the_cap_holds_when_a_gateway_restarts_while_one_of_a_servers_processes_is_frozen`, and `OrphanFile.KeepsTheKernelsTimesOnlyUntilAReboot`.
