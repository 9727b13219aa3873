# A half-closed link, or a client that read nothing, held a restart for 11 minutes

**Found by** a model tester. Meanwhile a lone gateway refused a third of new connections. A client that read none of 300 KB was never reset.

**Cause.** A half-closed link counted as busy for good. The limit of 75 s applied only while a write was blocked, and not to bytes that fitted the socket.

**Fix.** `Stream::stalled_since` is the one clock for bytes that wait for a client. An HTTP connection is reset by it, and no stalled connection holds a restart or a drain. A half-closed link counts only while it moves.

**Considered.** A limit of 20 s for restarts. A client that reads 1 KB a second with a buffer of 64 KB opens its window less often than that, and would be cut.

**Cost.** A client that reads nothing delays a restart by up to 80 s, during which the gateway serves. A half-closed link is still reset by the restart.

**Tests.** tests/faults/test_lagging_clients.py: `half_closed`, `read_nothing`, `reads_none`.
