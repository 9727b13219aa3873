# A keyed gRPC call without a client is cancelled at 1 MiB, and counts as answered

**Found by** a model tester. A keyed call made 40 payouts, each with a report of 50 KB, and its client's deadline passed early. The gateway cancelled it at payout 22. The retry got `key_answer_withheld`, which says that the call ran, so nothing shows that 18 payouts are missing. With a patient client all 40 ran.

**Cause.** `Relay::relay_in_parts` reports the key as answered as soon as the response outgrows the stored copy, and then stops reading if the client has left (`broken && !keeps_copy_`).

**Fix.** It is not fixed yet.

**Test.** `test_a_keyed_call_with_a_long_report_finishes_after_its_clients_deadline` in `tests/faults/test_departed_clients.py`.
