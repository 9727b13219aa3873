# A controller that thawed ran a call whose caller had given up

**Found by** the developers, by reading. The call waited in the socket of a frozen controller. Its caller gave up and went to the next, and the first ran it on thawing, after later commands.

**Cause.** The server did not look whether the caller was still there.

**Fix.** Once a write has been read, the server looks for the caller's hang-up, and then runs nothing.

**Left.** A controller that freezes after that look, or does not receive the hang-up, still runs the call. Any look is followed by such a gap, so a call without an answer has an unknown outcome.

**Cost.** Over TLS, a caller that shuts its sending side behind a write looks as if it had left, and may get 400. The local socket tells the two apart.

**Test.** `ApiTest.AWriteWhoseCallerGaveUpOnAFrozenDaemonDoesNotRun`.
