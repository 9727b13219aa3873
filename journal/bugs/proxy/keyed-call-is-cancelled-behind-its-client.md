# A keyed gRPC call is cancelled 75 s after its client gives up

**Found by** a model tester. A keyed call made 100 payouts and reported one each second. Its client's deadline passed after the first. The gateway cancelled the call at payout 77, and the retry got `key_outcome_lost`. With a patient client all 100 ran and were replayed.

**Cause.** Once a write to the client has failed, `Relay::relay_in_parts` gives the rest of the response `application_timeout_s` in all (`give_up_at`), however steadily it comes. It then resets the server's connection.

**Fix.** It is not fixed yet.

**Test.** `test_a_keyed_call_that_reports_its_progress_finishes_after_its_clients_deadline` in `tests/faults/test_departed_clients.py`.
