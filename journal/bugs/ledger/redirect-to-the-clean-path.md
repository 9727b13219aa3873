# A payment could not follow a redirect that only removed dot segments

**Found by** a model tester. `POST /v1/orders/../charges` got a 307 to `/v1/charges`, as Go's router gives. The follower got 409 `key_answer_withheld`, and never ran.

**Cause.** libcurl removes dot segments from the first request too, so the redirect seemed to lead nowhere.

**Fix.** If the `Location` differs from the request's own bytes, a request with exactly the new bytes follows it.
That spelling has a new field. A gateway of 0.5.0 compares the old one after cleaning, and would have taken a retry with a new token for the follower.

**Test.** `OneThatOnlyRemovesDotSegments`.
