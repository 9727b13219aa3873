# One client's rejected uploads made others' payments lost outcomes at Jetty

**Found by** a model tester. Jetty 9.4 answered uploads with 403, unread. Up to 15 of another client's 2,666 payments never ran, and got 502 and then `key_outcome_lost`.

**Cause.** Jetty allows 128 events a second, and counts DATA for closed streams among them. The gateway's PINGs use up to 100, and it reuses the connection after any response.

**Fix.** After a body of several frames, a connection takes no request unless the server has confirmed that body and has not reset its stream.
After any body it rests for 20 ms in place of 10, which leaves room for one late frame with each PING.

**Cost.** Up to twice the connections to an application that answers within 20 ms.

**Test.** `test_one_clients_rejected_uploads_strand_no_other_clients_payment_at_jetty`.
