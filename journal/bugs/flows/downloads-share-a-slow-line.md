# Downloads that share a slow line were reset

**Found by** a model tester. Of four downloads over 128 kbit/s with a 64 KB queue, one was reset, in two runs of two.

**Cause.** The others keep the queue full, so one connection's retransmissions are dropped or wait for over 4.1 s. Its client answers the small probes, which made that a stall.

**Fix.** [One deadline of 20 s](../../decisions/flows/survival-before-the-reset.md).

**Test.** `test_downloads_that_share_a_slow_line_are_not_reset`.
