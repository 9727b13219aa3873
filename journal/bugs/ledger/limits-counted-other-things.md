# Two documented limits of keys were smaller than stated

**Found by** three model testers. A key of 100 three-byte characters got `bad_key`, and a response of exactly 1 MiB was not stored.

**Cause.** The first limit counted bytes. The second counted the head and the request id too.

**Fix.** A key may have 255 characters of UTF-8. The body may have 1 MiB, with 256 KiB more for the rest. The testers suggested saying "bytes" in the manual, which would have weakened the promise.

**Cost.** A gateway of 0.5.0 refuses such a key, and may answer 409 to the retry of such a response, as it did before.

**Tests.** `AKeyIsMeasuredInCharacters` and `TheHeadDoesNotCountTowardsAMebibyte`.
