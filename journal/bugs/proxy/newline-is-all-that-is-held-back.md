# A long JSON batch that ended in a newline was paid twice

**Found by** a model tester, at a plain Go server. The client died before its last chunk, and retried.

**Cause.** `Call::take_tail` holds back one byte, here the newline. The application has the whole JSON value and pays, while the gateway frees the key.

**Fix.** It is not fixed yet. Holding back more of the end is the next thing to try.

**Cost.** None yet.

**Test.** `test_a_batch_is_paid_once_if_its_client_dies_before_the_last_chunk` in `tests/faults/test_cut_json_batches.py` is expected to fail.
