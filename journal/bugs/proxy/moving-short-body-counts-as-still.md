# A payment is refused behind a short body that moves

**Found by** a model tester. An HTTP/2 application read bodies at a steady 80 kB a second. A payment behind one of 250 kB got 503 `out_of_turn`, and behind one of 300 kB it ran.
The manual allows that refusal only if none of the body moves for 1.5 seconds.

**Cause.** `Call::upload` reports progress only for a body over 256 KiB, or once the application has sent a head.

**Fix.** Any body that moves again after its server has held it up counts as progress.

**Test.** `tests/faults/test_http2_steadily_read_bodies.py`.
