# A client's reset reached the application as a clean end

**Found by** a model tester.

**How it showed.** Django on gunicorn paid the two thirds of a batch that had come, and all of it again on the retry.

**Cause.** The gateway passed a cut on as a FIN, which that server takes for the body's end, and freed the key.

**Fix.** A request that is not whole ends only in a reset. An answer that has begun is cut with it.

The first version of the watch on abandoned requests half-closed these too. Only delivered requests are watched now.

**Test.** `Pools.ACutUploadEndsInAResetWhichNoServerTakesForItsEnd`.
