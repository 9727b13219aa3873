# Signals in a handover killed a site or cut its farewell short

**Found by** a model tester. SIGHUP or SIGUSR2 killed the daemon between its two lives. After SIGTERM, 51 of 189 requests were answered.

**Cause.** The handlers went with the old life. The farewell counted only the daemon's own packets, and the understudy carried them all.

**Fix.** The signals are blocked from the end of one event loop to the start of the next, which outlasts the exec. The understudy tells its count with its lease.
SIGTERM also calls off an exec that is about to happen, which would have lost it.

**Test.** `test_handover_signals.py`.
