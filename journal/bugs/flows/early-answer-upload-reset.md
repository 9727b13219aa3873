# An upload that was accepted early lost its tail

**Found by** a model tester.

**How it showed.** An application said 202 while it was still reading 1 MB slowly. It got 58 to 85% of the body, and then a reset.

**Cause.** "Sent" meant written to the kernel. The connection went to the pool with its queue full, and was reset there a second later.

**Fix.** A request is delivered when the application's host has acknowledged its last byte. After an early 2xx the gateway waits for that, and only then stores the answer. Such a connection ends in order, as does any whose server may still be reading: a 202, or a body over 16 KiB.

Closing every connection in order would be simpler, but TIME_WAIT allows only about 470 of those a second to one server.

**Test.** `Pools.AnAcceptedUploadArrivesWholeAtASlowReader`.
