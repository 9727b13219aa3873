# A handler that acted on the start of a cut upload ran again

**Found by** a model tester. A client broke off a keyed batch after 400 kB. The handler had paid its first line, and the retry paid it again.

**Cause.** A cut freed the key, and so did a 4xx in mid-upload. The manual told applications not to act on a part, which many that stream must do.

**Fix.** Once any of a request has arrived, only a response that declines frees its key. A cut is a lost outcome, and a 4xx to a client that was still sending is stored.
The gateway can now also act at once when an HTTP/2 client cancels [a blocked upload](blocked-upload-misses-its-cancellation.md).

**Cost.** The retry of a cut upload gets 409 until an operator resolves its key. [The decision](../../decisions/proxy/no-word-frees-a-sent-request.md) has the alternative.

**It caused a bug.** A drain's last stage cut slow keyed uploads after about two minutes, as that used to free their keys. It now waits ten minutes for them, during which a lone gateway serves nobody else.

**Tests.** `AnUploadThatWasCutDoesNotRunAgain`, `EarlyAnswers`, and `has_acted_on_its_start`. Several tests asserted that the retry runs, and now assert that it does not.
