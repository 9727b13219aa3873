# A restart reset a busy HTTP/2 connection

**Found by** a model tester, before any release had it. One connection kept 40 requests of 100 KB in flight, and a restart reset all 40. 0.4.0 sent that client away, and cut none.

**Cause.** In a hold, the gateway stopped reading once 1 MiB of new streams waited. The streams in flight then got no window update and no more of their bodies.
So the hold waited for what it blocked, and the second hold cut them.

**Fix.** It reads on until every stream can have a head and its first window, which is under 10 MB. What passes 1 MiB counts as its source's held bytes, and stops when those run short.
The connection's window is 32 MiB, so that waiting streams cannot use it up. The streams' windows bound the memory, as before.

**A wrong first test** had the server pause before it read each 100 KB body. Such requests go one at a time, so 12 s of them were in flight, and the restart refused others after 8 s, as documented.

**Cost.** That memory, during a hold.

**Test.** `test_a_restart_keeps_an_http2_connection_that_is_full_of_large_requests`.
