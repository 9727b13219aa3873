# A cut-off region keeps announcing, and its clients cannot pay

**Open.** **Found by** a model tester. A site, one of three origins and the controllers' quorum were cut off from the rest. That site's clients got 503 `ledger_unavailable`, although the other site could take payments.

**Cause.** A site announces while it has a lease and reaches any gateway, even one without the ledger.

**Not tried.** The site could withdraw when none of its gateways has the ledger. But it cannot tell this cut from the death of all other nodes. Then it is the last site, and withdrawing would also stop requests without a key. Announcing a longer path would suit both cases, but that is a change to steering.

**Test.** `test_a_cut_off_regions_clients_pay_through_another_site` in `tests/faults/test_cut_off_origins.py` is expected to fail.
