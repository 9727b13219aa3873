# A steady upload on a slow line was reset

**Found by** a model tester. 400 KB over 128 kbit/s was reset after 22.6 s. The line's queue had overflowed, and the retransmission waited 6 s behind data that arrived all the while.

**Cause.** Only the first missing byte counted as progress.

**Fix.** Any byte that had not arrived before is progress. A scoreboard of up to 64 ranges beyond the gap tells new bytes from repeats. The highest byte alone would miss a later hole being filled.

**Cost.** A flow takes about 70 bytes more at its gateway. A hopeless connection is reset 4.1 s after its last new byte, which can be later than before.

**Test.** `Stall.IsNoneWhileNewBytesArriveBeyondAGap`.
