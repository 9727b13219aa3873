# The manual's script freed an equal key of another service

**Found by** a model tester. A payment and a refund, at two services, both had the key `order-17`, and both outcomes were lost. The records said `not-run` for the refund. The script in [the manual](../../../docs/operating/lost-outcomes.md) gave that outcome to both rows, and the payment's retry ran again.

**Cause.** The script and its `records.json` go by account and key, although each service has its own keys.

**Fix.** It is not fixed yet.

**Test.** `test_the_manuals_script_frees_no_equal_key_of_another_service` in `tests/faults/test_resolving_under_faults.py`.
