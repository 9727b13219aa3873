# A restart while one of several servers was frozen broke the cap

**Found by** a model tester.

**How it showed.** It was a documented limit. The test for it saw 136 of 100.

**Cause.** The new run barred the frozen server, and sent its whole share to the others. It did not know how many requests the old run had left unread.

**Fix.** That number is kept in a mapped file in the runtime directory, at the price of one store for each change. The next run holds as many permits until every application has answered its probes.

**Cost.** A crash while one server is switched off holds those permits [until that server is back or removed](crash-beside-a-server-that-is-off.md).

**After a reboot** that file is gone, so the number's recent peak is also written to the state directory, by a thread that no request waits for.

**One frozen process** of a server that otherwise runs answers no probe of its own, and a cap of 100 saw 108 and 121. Only a request's connection can speak for it, and the gateway's death
reset those. Now a request that has arrived whole, and has been unconfirmed for 250 ms, has its connection closed instead. The kernel keeps such an orphan until the application speaks or closes.
The next run, or the main process after a worker's death, lists them with `sock_diag`, and keeps [up to four permits](one-orphan-keeps-every-permit.md) for each that is left, since younger requests leave no orphan.

**The kernel forgets an orphan after a minute.** We thought that the choice was then between the cap and holding permits for ever. But the application's kernel still has its end, and says so to a SYN between the same ports:
it sends a bare ACK, where a free pair of ports gives a handshake. Our kernel would answer that ACK with a reset and destroy the evidence, so a socket filter drops it. The permits are kept until that SYN succeeds or is refused.
So a handler that is stuck at a crash now keeps up to four until its server restarts, and not for a minute. A NAT that gives the SYN another port, or a firewall that rejects it, frees them as before.

A run that starts later than that [finds them in a file](cap-after-a-late-restart.md).

**Test.** `test_the_cap_holds_when_a_gateway_restarts_while_one_of_two_servers_is_frozen` and its neighbour, in `tests/faults/test_cap.py`.
