# A burst crossed the idle close of an HTTP/2 server that sends no GOAWAY

**Found by** the developers, as the cost of [reusing connections that linger](lingering-connections-piled-up.md). Payments that never ran became lost outcomes.

**Cause.** The pool reused such a connection at any age, and so also just as the server's idle timeout ended.

**Fix.** The pool notes for how long each server has left a connection idle, and lowers that when one closes sooner. It reuses a lingering connection only up to a second before that age.

**Cost.** A server's second burst opens new connections once.

**Test.** `test_a_burst_does_not_cross_an_idle_close_without_goaway`.
