# Downloads that share a slow line are reset (open)

**Found by** a model tester. Of four downloads over 128 kbit/s with a 64 KB queue, one was reset, in two runs of two.

**Cause**, from reading. The others keep the queue full, so one connection's retransmissions are dropped or wait for over 4.1 s. Its client answers the small probes, which makes that [a stall](stall-deadline.md).

**Not fixed.** A gateway cannot tell this from a path that will never deliver, and the other downloads may be at other gateways. A longer deadline would break the promise of a reset within 5 s.

**Test.** `test_downloads_that_share_a_slow_line_are_not_reset`, expected to fail.
