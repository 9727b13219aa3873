# Behind a proxy, an unread body spoiled another route's payment

**Found by** a model tester. A payment that never ran got a stored 501.

**Cause.** HAProxy passes the trial for a server that would fail it, and that server took an unread body for the start of the payment.

**Open.** A try reused a connection after a body only for the same route. The test still failed in two runs of six, so it was taken back.

**Why no choice of connection fixes it.** The body lies on a connection between the proxy and its server, and HAProxy shares those among all its clients.
With no gateway at all, 20 payments each followed an unread body that had come on another connection:

| The payment's connection | Got 501 with `http-reuse safe`, the default | With `http-reuse always` |
| --- | --- | --- |
| Carries only payments | 19 | 20 |
| Is new | 0 | 20 |

So a new connection for every payment would help only behind some proxies, and would cost [every sound server its reuse](../../decisions/proxy/trial-of-unread-bodies.md).
Nor may the gateway send the payment again. A garbled request draws a 400, 414, 501 or 502, and a handler that has charged can give those too.

**Test.** `hides_its_servers_closing`, which is expected to fail.
