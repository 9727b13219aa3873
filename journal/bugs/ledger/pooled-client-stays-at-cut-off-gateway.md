# A pooled client stayed at a gateway that had lost the ledger

**Found by** a model tester. One of three origins was cut off from the others, but not from the sites. Its open connections got 503 `ledger_unavailable` for the whole cut, while new ones paid elsewhere.

**Cause.** The refusal left the connection open, so each retry came to the same gateway.

**Fix.** A gateway that finds the ledger unavailable closes the connection after that refusal.

**Cost.** While no gateway has the ledger, each retry needs a new handshake.

**Test.** `test_a_pooled_client_can_pay_while_its_origin_is_cut_off` in `tests/faults/test_cut_off_origins.py`.
