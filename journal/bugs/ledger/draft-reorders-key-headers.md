# A draft that no gateway had let `key_headers` change their order

**Found by** a model tester. The operator ran `init` with only a new key header, and noticed the mistake before any reload. `init` then refused the safe order, with `Idempotency-Key` first, and told them to put it at the end. That passed `init` and the reloads, and the retry of a payment with both headers ran again.

**Cause.** `check_key_fields` (`src/config/key_scope.cpp`) compares with the last run of `init`, and not with what gateways have. Neither a reload nor the ledger's record checks the headers.

**Fix.** It is not fixed yet.

**Test.** `test_a_draft_that_no_gateway_had_does_not_let_key_headers_change_their_order` in `tests/faults/test_operators_edits.py`.
