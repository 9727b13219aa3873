# A steady reader was reset as stalled

**Found by** two model testers. Clients that read 1,000 to 4,000 bytes a second were reset after 76 s, and the access log said `answered`.

**Cause.** Progress meant that the kernel woke the writer, which it does only once a third of the send buffer is free.

**Fix.** A blocked writer looks every second whether the client has acknowledged anything. The host of a detour sees progress only in steps of 64 KiB, so it leaves that judgement to the home. The log says `stalled`.

**Test.** tests/faults/test_slow_clients.py: `a_steady_reader_is_kept`.
