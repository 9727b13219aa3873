# A host that woke after the retention ran acknowledged payments again

**Found by** a model tester: up to 13 of 20, with no retry by any client. The host was paused with detours in its socket, and their home had tried them anew elsewhere.

**Cause.** Only the key kept the first try from running, and keys expire. A node read its socket before it looked for dead sessions, so the old packets revived theirs.

**Fix.** A packet of a session that has been silent for longer than its timeout is dropped. That holds for every kind of message.

**Left.** A pause that also stops the machine's monotonic clock is not seen.

**Test.** `Switchboard.ANodeThatHasSleptThroughASessionDropsWhatWaitedForIt`.
