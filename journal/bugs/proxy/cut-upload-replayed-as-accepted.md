# A cut upload's retry was acknowledged, and never arrived

**Found by** a model tester.

**How it showed.** The application said 202 at once, and the upload broke off halfway. The whole retry got the 202, replayed.

**Cause.** An early answer was stored whatever became of the body.

**Fix.** Only the answer to a delivered request is stored. After a 2xx to less than that, the outcome is lost.

Freeing the key was the other choice. But an application that says 2xx before the end may have acted on the head, and a 409 is true either way.

**Cost.** An application that accepts a long upload and closes without reading it gets its repeats refused, not replayed.

**Test.** `EarlyAnswers.AnAcceptanceOfACutUploadIsNeitherReplayedNorRunAgain`.
