# A running payment was called lost

**Found by** a model tester. A gateway that had not reloaded listed a new gateway's running payments as lost, and 5 of 5 were freed and ran twice.
Renewing a certificate gave a moment of `key_outcome_lost`.

**Cause.** "Running" meant that this gateway had a session with the owner.

**Fix.** Gateways tell each other every second whom they hear (`ledger/keys/key_owners.cpp`). A run is live until nobody has heard it for 10 s, or its
gateway is heard in another.

**Cost.** A small message a second between each two gateways.

**Test.** `test_a_gateway_that_has_not_heard_of_a_new_one_calls_its_requests_running`.
