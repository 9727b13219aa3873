# One client got another's answer after a HEAD or a 204

**Found by** a model tester.

**How it showed.** gunicorn writes a body behind such heads. Payments on the reused connection got 502, a stored file, or the answer to another payment.

**Cause.** The connection was pooled between the two writes.

**Fix.** It is reused after a HEAD, 204 or 304 only if the head states a length of 0. A 204 that states none is not trusted either, since the server then writes the body bare.

**Cost.** A new connection for nearly each such answer.

**Test.** `Pools.NoneIsReusedOnWhichAStrayBodyMayFollow`.
