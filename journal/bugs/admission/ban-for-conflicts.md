# An honest merchant was banned for 409s

**Found by** a model tester.

**How it showed.** A merchant ran a batch again with a new token. Each repeat got 409, it went on to the next, and after about 98 it was banned.

**Cause.** Every answer of the gateway's own counted as a refusal that the next request ignored.

**Fix.** Only admission's 503s count so. The other refusals still keep a pipeline in order, and 60 in a row still close the connection.

**Test.** `Admission.AClientThatGoesOnAtOnceAfterEachConflictIsNotBanned`.
