# Decoders' windows were not counted

**Found by** a model tester. 300 idle br streams took the workers to 1.5 GB.

**Cause.** A decoder's memory was left out of what a worker holds.

**Fix.** It is counted. From half the limit, applications are asked for gzip or deflate only. Near the limit, a new br or zstd stream is withheld and
a large window that grows is cut, so that requests keep 32 MiB. Counting alone left 405 MiB in use: the buffer for a block's text kept its capacity
while the stream was idle, and is now released.

**Cost.** With an application that ignores `Accept-Encoding`, a worker carries about 47 streams with full 4 MiB windows.

**Test.** `Windows.OfIdleStreamsAreCountedAndLeaveRoomForRequests`.

**Streams that begin together** were all admitted before any had grown, so one source could leave no room for another's stream to begin.
Now a source's windows must leave free a further tenth of what it holds, up to 20 MiB. A source that holds nothing may begin with 48 MiB free, and not 64.
The cost is that one source's streams are cut at 204 MiB, and not 224. `StreamsThatBeginTogether` and `WindowsAreCutBefore` test it.
