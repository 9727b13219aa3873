# After one refusal, an HTTP/2 connection's requests waited for its download

**Found by** a model tester, on a line of 2 Mbit/s.

**Cause.** A request waits until the client has the refusals before it. The PING that asks was sent only when nothing else was unsent, and a download kept that from happening.

**Fix.** The connection notes where in its bytes the refusals end. It asks as soon as they are framed, unless TCP has acknowledged that place already.

**Cost.** None.

**Test.** `test_a_payment_behind_a_refusal_does_not_wait_for_downloads`. The tester's had one download, and did not always fail. With eight, there is always more to send than the socket takes.
