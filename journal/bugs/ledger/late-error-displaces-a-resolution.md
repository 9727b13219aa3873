# A cut-off gateway's error displaced an operator's answer

**Found by** a model tester. The operator supplied a 201 for a lost key. Once its gateway was back, all 30 retries got the proxy's 504 that it had had.

**Cause.** The lost attempt was left as `done`, which its owner could still raise to `answered`.

**Fix.** `resolve done` always stores a successor, and then frees the open attempts. Nothing rises from that state.

**Cost.** A success that arrives so late is not replayed either. Retries get what the operator chose.

**Test.** `test_a_supplied_answer_is_not_displaced_by_the_error_that_a_cut_off_gateway_had`.
