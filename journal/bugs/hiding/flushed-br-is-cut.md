# A flushed br stream was cut

**Found by** a model tester. A flushed event of 60 KB that named the application cut its stream, and the key's outcome was lost.

**Cause.** The library does not say where a block ends, so every end of input passed as a seam, also within a block.

**Fix.** Before bytes pass, the decoder is given a block of metadata. Between blocks it skips that; elsewhere it fails and is rebuilt from the
stream's start. The first probe was wrong: behind the first bits of a flush's own padding it read as one long block to skip, and the seeded test saw
addresses pass. Its length and first byte now make that an error, and no input passes unless text has come since the last probe.

**Cost.** A 4 KiB skip for each event, and a replay for each read that ends within a block, up to 64 MiB in all. Unflushed br waits until it ends or
reaches 1 MiB.

**Test.** `Hiding.ABrotliBlockWaitsForItsEnd`, `HidingProperty`.
