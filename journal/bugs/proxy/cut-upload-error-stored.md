# The application's complaint about a cut upload was stored

**Found by** a model tester.

**How it showed.** A client's network failed in mid-upload, and a Go server said 400 at its read timeout. The whole retry got that 400 and never ran.

**Cause.** The gateway had not yet learnt of the cut, and stored every early answer.

**Fix.** A 4xx to a request that was not delivered leaves the key unused. So does a 5xx or a close, if the client had been silent for a second.

Whether the body ever ends is no guide: curl stops uploading *because* of an error, and a network may return just after one.

**Test.** `EarlyAnswers.AnErrorForACutUploadLeavesItsRetryToRun`. It replaces a test that asked for the replay.
