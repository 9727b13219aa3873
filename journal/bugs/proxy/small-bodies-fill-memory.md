# One address could fill a worker with small bodies

**Found by** the developers, by reading.

**How it showed.** Only in a unit test: 20,000 unfinished bodies of 30 KB from one source were all taken, and left no room to hold or decode anybody's answer.

**Cause.** Bodies up to 32 KiB always fitted, and counted against no source.

**Fix.** They count by source, apart from its large ones. Beyond 16 MiB, a source may hold only as much as it leaves to the others: 64 MiB when it is alone. A body that arrives with its head is never held, and so never refused.

**Cost.** Two look-ups in a hash table for each body that is held.

**Tests.** `HeldBytes.OneSourcesSmallBodiesLeaveRoomToOthers` and `ASourceThatIsRefusedLargeBodiesMayStillSendSmallOnes`.
