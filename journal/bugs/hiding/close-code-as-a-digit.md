# A WebSocket's close code hid an address

**Found by** a model tester.

**How it showed.** With the code 4408, an address that began the reason passed.

**Cause.** The code's second byte is a digit.

**Fix.** The reason is searched by itself.

**Tests.** In `tests/faults/test_unsearched_encodings.py`, `reason_for_closing`.
