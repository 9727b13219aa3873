# An expired outcome hid a later payment under the same key

**Found by** two model testers. A voter was down while keys expired and were used again. After its return, 12 of 60 retries got the expired receipt, and 8 got 422.
When other voters copied its log, 13 of 40 lost payments ran again.

**Cause.** Its clock had stood still, so it kept the old outcomes, and they outranked the new attempts. Its log left out any claim whose key had an outcome,
even another attempt's.

**Fix.**
- A claim is left out of the log only if it is its key's sole attempt, and has an outcome.
- Downtime becomes a gap on the voter's time line, as long as its wall clock says. A gap ages keys only as far as the leading controller confirms it.
- Where that is lacking, as after a change of leader, an outcome is dropped once an attempt has been sent a whole retention after it. A bare claim only hides it.
  A voter with such an overdue key abstains on it until it has read the others' logs.
- If no controller led meanwhile, no term has changed, and the voter does not know that it is behind. So its vote gives an overdue attempt's age by the wall clock. The owner then waits for a majority, and drops that attempt if another came a retention later.

**Not taken.** Preferring the later stamp, which any update renews. Taking old outcomes to be as old as the absence: that misses a key that was 250 s old before an absence of 60 s.
Moving the clock when the controller speaks: what was copied since the start would age twice.

**Cost.** The head has three more optional fields. After a return to 0.4.0, gaps count in full.

**Tests.** `test_a_voter_that_missed_an_expiry_hides_no_later_payment`, `Downtime.*`, `OneClaim.AnOverdue*`.
