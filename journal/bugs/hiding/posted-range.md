# The parts of an upload by POST were all written at offset 0

**Found by** a model tester. Each part's `Range` arrived as `bytes=0-`, and each got 200.

**Cause.** The gateway widened the `Range` of a POST as it does that of a GET. In a POST it may say where to write.

**Fix.** Only a GET's `Range` is changed.

**Cost.** A range of bytes in the response to a POST gets 502, as for PUT.

**Test.** `Ranges.AMethodThatWritesKeepsItsField`.
