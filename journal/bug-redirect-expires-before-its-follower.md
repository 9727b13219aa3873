# A payment that followed a redirect ran again within its retention

**Found by** a model tester. With a retention of 300 s, a payment followed its 307 after 120 s, and a retry 190 s later ran again. Release 0.2.0 replays it.

**Cause.** The follower is stored under a derived key, to which only the redirect leads. Once that had expired, the retry won the plain key.

**Fix.** With the follower's outcome its gateway stores a copy of each redirect, without the answer. `resolve` frees the copies with their redirect.

**A failed try** put the copy in the redirect's place and freed the original. A voter whose disk is full drops the copy but takes the freeing, which would free the key.

**Cost.** 88 bytes for each redirect that was followed.

**Left.** If the follower's gateway dies before there is an outcome, that lost outcome is guarded only for the redirect's retention.

**Test.** `test_a_payment_that_followed_a_redirect_is_kept_for_a_whole_retention`.
