# A keyed gRPC call without a client is cancelled at 1 MiB, and counts as answered

**Found by** a model tester. A keyed call made 40 payouts, each with a report of 50 KB, and its client's deadline passed early. The gateway cancelled it at payout 22. The retry got `key_answer_withheld`, which says that the call ran, so nothing shows that 18 payouts are missing. With a patient client all 40 ran. A second model tester found the same, and also had a server hang up after 1.5 MB: `ledger lost` omitted that key, and `resolve not-run` was refused.

**Cause.** `Relay::relay_in_parts` reports the key as answered as soon as the response outgrows the stored copy, and then stops reading if the client has left (`broken && !keeps_copy_`).

**Fix.** One flag stood both for "the ledger awaits this response" and for "it fits there". They are now two. A keyed response is read to its end whatever its size, and only then reported. One that is cut is lost. A withheld response had the same two faults, and ends in the same way, so its client gets the 502 only then. A large response now holds its claim while it is sent: retries get `key_running`, restarts wait for it, and the gateway's death loses its outcome.

**Test.** `test_a_keyed_call_with_a_long_report_finishes_after_its_clients_deadline` in `tests/faults/test_departed_clients.py`, and `test_a_response_that_is_cut_behind_its_first_mebibyte_is_a_lost_outcome` in `tests/faults/test_keyed_batches.py`.
