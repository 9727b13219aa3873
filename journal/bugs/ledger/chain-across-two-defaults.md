# A client that had paid was told to use a new key, after DNS moved its host

**Found by** a model tester. It got a 307 from one default service, and followed it at another. When it started over there, it got 422.

**Cause.** The follower holds the key itself in the second service's scope. `Search::go_on` ends at that mismatch, before it reads the other default's scope, which has the redirect.

**Fix.** A request that finds its key held by another reads those scopes too before it is told so. That costs such a refusal a second round trip.

**Test.** `test_a_client_that_followed_a_redirect_at_another_default_may_start_over`.
