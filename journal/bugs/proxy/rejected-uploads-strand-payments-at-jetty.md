# One client's rejected uploads made others' payments lost outcomes at Jetty

**Found by** a model tester. Jetty 9.4 answered uploads with 403, unread. Up to 15 of another client's 2,666 payments never ran, and got 502 and then `key_outcome_lost`.

**Cause.** Jetty allows 128 events a second, and counts DATA for closed streams among them. The gateway's PINGs use up to 100, and it reuses the connection after any response.

**Fix.** It is not fixed yet.

**Test.** `test_one_clients_rejected_uploads_strand_no_other_clients_payment_at_jetty` in `tests/faults/test_jetty.py` is expected to fail. It is a race, and passes when that is missed.
