# An upload on a connection that had been closed 100 s before hung

**Found by** a model tester. A blocking client that had not looked at its socket sent 2 MB, and got neither an acknowledgement nor a reset.

**Cause.** The gateway forgot a half-closed flow after 70 s without a word, and sites drop what they do not know.

**Fix.** Such a client is reset first, repeatedly until it confirms. Any other flow whose client may not know gets a last reset as it is forgotten.

**Cost.** A client that has left an answer unread for 95 s after the close now has a reset behind it, and some systems then discard the answer. A client that is offline for all the resets still meets silence.

**Test.** `OldFlows.AreNotForgottenBeforeAClientThatNeverClosedIsReset`.
