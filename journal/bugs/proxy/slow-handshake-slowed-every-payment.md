# A connection that was opened during a stall slowed every payment on it

**Found by** a run on a cluster. Permits were held for 0.24 s, though the application took 58 ms, so the gateways could not use all of their cap.

**Cause.** A keyed request sends [its first byte ahead](reload-strands-payments.md), and waits 1.25 round trips. A connection kept the round trip of its handshake for life.
Pools grow during stalls, and the newest connection is used first. So after one stall of 200 ms, most payments waited 250 ms with their permits. HTTP/2's announcement used the same figure.

**Fix.** `RoundTrip` lowers the figure to twice the least that the kernel has measured on that socket. It looks before each keyed request.
A wait for the first byte also looks again after 10, 20, 40 ms and so on, since that byte's acknowledgement may be the first sample after the stall.

The least by itself would have shortened the wait on every path that jitters, and so protected less than before. The kernel's average would not do either, since it includes delayed acknowledgements.
One figure for all of a server's connections was passed over by reasoning: after a lasting rise, old connections would hand their low figure on to new ones.

**Cost.** One `getsockopt` for each keyed request while the figure is over 1 ms. It was not measured.

**Left.** Over HTTP/2, a connection that has sent nothing since the stall makes one request wait the long time. The figure never rises, as before.

**Tests.** `opened_during_a_stall` in `test_idle_closes.py`, and `RoundTrips.*`.
