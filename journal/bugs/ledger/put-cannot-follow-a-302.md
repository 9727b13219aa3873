# A keyed PUT could not follow a 301 or 302

**Found by** a model tester, with Node's `fetch()`, which keeps the method and body there. The follower got 422, under any key.

**Cause.** Only 307 and 308 were stored with where they lead.

**Fix.** 301 and 302 are too, unless they answer a POST, which clients follow with a GET. Their cookies mark no follower: a handler that has acted often redirects to its own page with one, and a retry would run.
They still do not count as answers that an operator may set aside.

**Cost.** A request that differs from one with such an answer needs a majority and one more lookup.

**Test.** `test_a_put_may_follow_a_302_to_another_target_alone`.
