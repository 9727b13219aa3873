# A keyed gRPC call is cancelled 75 s after its client gives up

**Found by** a model tester. A keyed call made 100 payouts and reported one each second. Its client's deadline passed after the first. The gateway cancelled the call at payout 77, and the retry got `key_outcome_lost`. With a patient client all 100 ran and were replayed. A second model tester found the same.

**Cause.** Once a write to the client has failed, `Relay::relay_in_parts` gives the rest of the response `application_timeout_s` in all (`give_up_at`), however steadily it comes. It then resets the server's connection.

**Fix.** The rest now has `idle_timeout_s`, an hour by default. Some bound must stay, or every endless keyed stream that a client left would hold a connection for ever. The old bound applies while three quarters of the connections to the application are in use, so that such streams cannot shut payments out. A call that is cut at either bound is listed as lost.

**Test.** `test_a_keyed_call_that_reports_its_progress_finishes_after_its_clients_deadline` in `tests/faults/test_departed_clients.py`, and `test_an_endless_keyed_stream_without_a_client_is_given_up_as_lost` in `tests/faults/test_keyed_batches.py`.
