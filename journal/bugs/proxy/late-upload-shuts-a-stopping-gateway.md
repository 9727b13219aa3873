# One slow upload kept a stopping gateway from serving anybody else

**Found by** the model developer who made a stop wait for uploads with a key.

**Cause.** Connections that began during a drain counted only in its last stage, which takes no new clients and waits up to 10 minutes for such an upload.

**Fix.** The first stage, in which the gateway serves, waits for every upload with a key.

**Cost.** Uploads that keep overlapping hold a lone gateway in that stage for its full 11 minutes.

**Left.** An upload that outlasts those, or begins in the last 2 s, still holds the last stage. To cut it sooner would lose its outcome.

**Test.** `Stopping.TheFirstStageWaitsForAKeyedUploadThatBeginsInIt`.
