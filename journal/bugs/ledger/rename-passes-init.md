# `init` missed a rename when another service took the name

**Found by** a model tester. 10 of 10 retries ran again.

**Cause.** The successor was looked for by name first, and by address only if that failed.

**Fix.** Every service with that name or that address is checked, and a new one that takes over the applications of one that has gone. The running
mesh checks name and address too: see [recording-how-keys-are-made.md](../../decisions/ledger/recording-how-keys-are-made.md).

**Cost.** None.

**Test.** `ProvisionTest.ARenameIsNoticedWhoeverTakesTheNameAndWhereverItMoves`.
