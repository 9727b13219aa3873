# Tomcat took an upload in short chunks for a flood

**Found by** a model tester. An HTTP/1.1 client sent 270 KB and then rows of 30 bytes. The outcome was lost. Rows of 100 bytes passed.

**Cause.** Each read from the client became a DATA frame, and Tomcat ends a connection with many short ones.

**Fix.** Under 128 bytes wait for more, or for the body's end. That does not apply to gRPC and its kin, or once the response has begun, since the client may be waiting for a reply.

A model reviewer saw that an upload which ends in a trickle was then silent to its server, whose timeout would lose the outcome. So bytes that come 5 s or more after the last frame go at once.

**Left.** Under 10 bytes a second still make short frames, which Tomcat counts.

**Not taken.** Frames of 1 KiB, which would make a slow upload look stalled for longer. A limit of 1 s, which would make short frames at up to 50 bytes a second.

**Tests.** `Http2Steps.ShortChunksAreGatheredUntilTheyFillAFrameOrEnd`, `ATrickleIsNotGathered*` and `NothingIsGatheredOnceTheAnswerHasBegun`. The tester's case passes.
