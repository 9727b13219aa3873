# Behind a proxy, an unread body spoiled another route's payment

**Found by** a model tester. A payment that never ran got a stored 501.

**Cause.** HAProxy passes the trial for a server that would fail it, and that server took an unread body for the start of the payment.

**Open.** A try reused a connection after a body only for the same route. The test still failed in two runs of six, so it was taken back.
The likely reason, which was not traced, is that HAProxy shares its own connections to the server among those of the gateway.

**Test.** `hides_its_servers_closing`, which is expected to fail.
