# Replays escaped the worker's limit on memory

**Found by** a model tester. 150 repeats that did not read a 12 MB answer, stored as gzip, grew a worker by 1,936 MiB.

**Cause.** A replay was decoded whole, up to 32 MiB, and nothing counted it.

**Fix.** Past 1 MiB of text it leaves in parts. Its copies and its decoder are counted, and a replay that does not fit gets `gateway_busy`. The same
case now grows the worker by 257 MiB.

**Cost.** A long decoded replay has no `Content-Length`.

**Test.** `Replays.ThatNobodyReadsStayWithinTheWorkersMemory`.
