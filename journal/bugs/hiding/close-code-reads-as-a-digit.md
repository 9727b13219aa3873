# An address passed in the reason for closing a WebSocket

**Found by** a model tester. A reason that began with an address was not masked under the codes 4401, 4403 and 4408.

**Cause.** The code's second byte is an ASCII digit, and `frame_masker.cpp` searches it as a part of the text.

**Fix.** It is not fixed yet.

**Test.** `test_an_address_is_masked_in_the_reason_for_closing_a_websocket` in `tests/faults/test_unsearched_encodings.py` is expected to fail.
