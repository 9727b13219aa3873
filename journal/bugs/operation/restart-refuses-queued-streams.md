# A restart refused the queued streams of a busy HTTP/2 connection

**Found by** CI, once large requests had to arrive whole and in order.

**Cause.** 80 uploads that wait for each other outlasted the last hold of 4 s, and the rest got 503.

**Fix.** That hold goes on for up to 16 s, as long as a queued request gets its turn every 1.5 s. Watching the number in flight fall did not work, since it leaves out the queued ones.

**Cost.** Other clients can pause for as long.

**Test.** `test_a_restart_keeps_an_http2_connection_that_is_full_of_large_requests` in `tests/faults/test_restarts_among_transfers.py`.
