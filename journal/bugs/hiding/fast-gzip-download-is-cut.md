# A long deflate block was cut

**Found by** a model tester. zlib-ng's level 1 writes a body as one block, so a clean CSV of 17 MB was cut.

**Cause.** Input passed only at the end of a block, and at most 16 MiB could wait.

**Fix.** Past that, or at once when a stated length rules a splice out, clean input passes within the block.

**Cost.** An address later in such a block still cuts the answer.

**Test.** `Bodies.ACleanBlockOfAnyLengthPasses`.
