# A payment ran twice after a cut-off gateway was started again on another host

**Found by** a model tester. A gateway's host lost its network with a payment in its send queue. The operator started that gateway on a spare host. `ledger lost` then showed the key with no warning, the records had no charge, and `resolve not-run` needed no `--stopped`. The retry was charged. When the old host got its network back, its kernel delivered the first request too. Without the spare, `not-run` is refused, and the refusal advises to start the gateway again.

**Cause.** `KeyOwners::may_be_at` (`src/ledger/keys/key_owners.cpp`) takes a run for ended once a later run of the same name is heard. That holds only if both are on one host.

**Fix.** It is not fixed yet.

**Test.** `test_a_key_is_not_freed_while_the_replaced_host_of_its_gateway_may_send_it` in `tests/faults/test_resolving_under_faults.py`.
