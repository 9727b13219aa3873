# Uploads were sent to a draining origin, which cut them

**Found by** a model tester, in the fix that [lets a draining origin take guests](draining-origin-takes-no-guests.md). One origin's application was down, a second drained, and a third was idle.
Of 20 uploads of 50 s, 11 took a detour to the second, and got 502 `outcome_unknown` when it stopped. Before that fix all went to the third.

**Cause.** A drain waits for a guest that came after its start only in its last stage, and homes did not know which hosts were draining.

**Fix.** Reports say so. A request that may last, which is a long body or a safe method, goes only to a host that is not draining. Older programs ignore the field.

**Cost.** A draining origin's cap serves no other origin's GETs, as in release 0.2.0.

**Test.** `test_no_upload_or_stream_takes_a_detour_to_an_origin_that_drains`.
