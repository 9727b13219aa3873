# The judge timed a request that had not arrived

**Found by** the developers. One run of `overwhelmed.toml` (seed 733, 1:2000, 1,000 rule changes a second) broke promise 3: a request "was passed on after at least 4.67 s in the mesh".

**Cause.** The client's 80 bytes of TLS Finished were lost, and the request behind them arrived. TCP then sent both as one segment, which got through 4.7 s later. The judge
took a segment for a repeat if its last byte had arrived, so it timed the wait from the first arrival. The application had the request 0.5 s after the second.

**Fix.** A segment is also new if its first byte has never arrived on that connection. A copy of bytes that had all arrived still gives no more time. That history now keeps the promise.

**Test.** `Cap.TwoSegmentsSentAgainAsOneGiveMoreTimeOnlyIfTheFirstWasLost`. Its first case fails without the fix, and the other three hold the judge to the same 2 s as before.
