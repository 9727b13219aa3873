# A download on a slow line was reset every time

**Found by** a model tester. 150 KB over 64 kbit/s with a 40 KB queue was reset at 41,088 bytes. The gateway's first window overflowed the queue.

**Cause.** Only the cumulative acknowledgement counted as progress, though the client reported new bytes by SACK all the while.

**Fix.** The [same scoreboard](slow-link-reset.md) takes the client's SACK blocks. Duplicate ACKs do not count, since probes draw them too, so a client without SACK gains nothing.

**Tests.** `test_a_download_outlives_the_overflow_of_a_slow_lines_queue` and `Stall.IsNoneWhileNewBytesArriveBeyondAGap`.
