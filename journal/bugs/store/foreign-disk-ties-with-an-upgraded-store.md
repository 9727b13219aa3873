# A foreign disk could outrank a store that 0.2.0 had started

**Found by** a model tester, by reading.

**Cause.** A [disk of another mesh](foreign-disk-replaces-the-store.md) counted as epoch zero. So does a store that was upgraded by rolling restarts and has not resumed since, and the longer log won.

**Fix.** A controller says that its data is foreign, and such data outranks only an empty disk. A disk that 0.2.0 last wrote names no mesh, and still counts as the mesh's own.

**Test.** `Entrance.AForeignDiskOutranksOnlyAnEmptyOne`. It was not shown on running programs.
