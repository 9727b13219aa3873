# A paused reader with a small buffer was reset in a move

**Found by** a model tester. A client shrank its buffer after connecting, paused in a download, and lost its site for 7 s. Ten of ten were reset. Release 0.2.0 does the same.

**Cause.** Its window closed on bytes in flight. In that state Linux gives up after a silence of twice `tcp_rto_max_ms`, which the gateway cuts to 2 s from Linux 6.15.

**Fix.** When its kernel retransmits into a closed window and the client has been silent for a second, the gateway repeats the client's last acknowledgement to the kernel. It stops
after the four minutes that Linux gives by default. Dropping the cap would have brought back [two hangs](../../decisions/filter/answers-under-a-flood.md).

**On the fast path.** It gives up on nobody, so it needs no such help. We took that to mean that paused readers were safe there. But it had no persist timer, since a write
that does not fit the window goes to the kernel. In a shard with no socket left, one lost window update then stopped the answer for as long as the test waited, 30 s. It now
probes a closed window every 2 s while a writer waits.

**Tests.** `test_a_paused_reader_that_shrank_its_buffer_survives_a_move` and `PausedReaders.*`.
