# A full disk drew four warnings a second

**Found by** a model tester, before release. Requests were served as usual, also while the disk was frozen.

**Cause.** Each failed write of [`unconfirmed`](cap-after-a-late-restart.md) was logged. It also counted as saved, so a list that then stayed the same could remain unwritten.

**Fix.** A failed write is tried again each round, and only the first is logged.

**Left.** While the disk is full or frozen the file is out of date, so a late restart beside a frozen process can exceed the cap as it did without the file. Not played.

**Test.** `OrphanFile.IsWrittenOnceTheDiskTakesIt`.
