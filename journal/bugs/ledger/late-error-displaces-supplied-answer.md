# A cut-off gateway's error displaced the answer that an operator had supplied

**Found by** a model tester. A gateway was cut off from the mesh during a payment, which ended in a proxy's 504. The key was listed as lost, the operator supplied a 201, and a retry got that. Once the gateway was back, 30 of 30 retries got the 504, and no list showed the key.

**Cause.** `KeyView::apply` leaves the lost attempt as `done`, so its owner can still raise it to `answered`. Of two answered attempts, `leading_attempt` takes the first, even if that is an error.

**Fix.** It is not fixed yet.

**Test.** `test_a_supplied_answer_is_not_displaced_by_the_error_that_a_cut_off_gateway_had` in `tests/faults/test_resolving_under_faults.py`.
