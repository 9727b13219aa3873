# Cancelled keyed streams blocked their HTTP/2 connection

**Found by** a model tester. After a client had cancelled 125 keyed event streams, each further request on its connection got REFUSED_STREAM, though it had no stream open.

**Cause.** A keyed response is now heard out for up to `idle_timeout_s`, and counts among its connection's 125 exchanges meanwhile. In 0.4.0 that lasted only `application_timeout_s`.

**Fix.** A connection with 25 cancelled streams that still run gets GOAWAY, so its client goes on with a new one.

**Cost.** A handshake for each 25. A restart or a drain still waits for such streams.

**Test.** `test_cancelled_keyed_streams_cost_their_client_no_later_request`.
