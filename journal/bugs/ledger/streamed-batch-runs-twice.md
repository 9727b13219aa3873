# An application's death in mid-upload freed the key

**Found by** a model tester.

**How it showed.** An application paid a batch row by row as it read it, and was killed. The retry ran, and 100 rows were paid twice.

**Cause.** The key was freed whenever the body had not ended, whoever was at fault.

**Fix.** It is freed only if the client cut or stalled the upload, or the application said 4xx. Otherwise the outcome is lost.

The first fix for [stored complaints](../proxy/cut-upload-error-stored.md) freed the key after a 5xx too, which was this bug again.

**Test.** `EarlyAnswers.AnApplicationsDeathInMidUploadLeavesTheOutcomeInDoubt` and `AFailureInMidUploadLeavesTheOutcomeInDoubt`.
