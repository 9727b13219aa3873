# A shard without a spare socket never repeated a lost FIN

**Found by** a model tester.

**How it showed.** Beside 520 slow downloads, a passthrough client had no close 20 s after its FIN was lost.

**Cause.** The fast path left a lost FIN to the kernel, and did nothing if it got no socket. The same held for a FIN that found the client's window closed.

**Fix.** It repeats the FIN on its timer, and sends a waiting one when there is room.

**Test.** `HybridTcps.RepeatALostFinWithoutASocket` and `PausedReaders.GetAFinThatWaitedForTheirWindowWithoutASocket`.
