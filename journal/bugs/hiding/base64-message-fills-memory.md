# A small gRPC answer took 1.3 GB

**Found by** a model tester. One compressed message that decoded to 15 MiB of base64 raised a worker from 59 to 1,309 MB.

**Cause.** The search of base64 keeps the place of every letter, once for each of four readings. Bodies reach it in small parts, but a compressed message came whole.

**Fix.** Such a message is searched in parts of 64 KiB.

**Test.** `base64_takes_little_memory` in tests/faults/test_hiding_gaps.py.
