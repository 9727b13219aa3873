# A restart among slow payments refused clients for 11 minutes, and then cut payments

**Found by** model testers. With twelve clients whose payments took 3 s, a restart took 663 s, refused 586 connections and lost 6 outcomes. One payment of 6 s made it send every HTTP/2 client away, and then refuse them.

**Cause.** Each try held new requests for 0.8 s, so none found the gateway at rest. Between tries it drained. After 11 minutes it parked over whatever ran.

**Fix.** [One wait, and a hold that lasts until the claims have ended](../../decisions/proxy/what-a-restart-waits-for.md). Nobody is dismissed.

**Cost.** The pause lasts as long as the slowest request in flight, and after 8 s new requests get 503.

**Tests.** tests/faults/test_restarts_among_payments.py: `among_slow_payments`, `keeps_http2_connections`, `would_cut_a_claim`.
