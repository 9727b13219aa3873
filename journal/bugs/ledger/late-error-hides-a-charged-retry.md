# A first attempt's late error hid the retry that was charged

**Found by** two model testers. A cut-off gateway got a 502. The retry ran, after `resolve not-run` or by `repeat_lost`. When the gateway returned, 30 of 30 retries got the 502. If the retry's own outcome was lost, the key left `ledger lost`.

**Cause.** `leading_attempt` took the highest state, and broke ties by arrival. An owner also kept a voter's response only if that led at the moment when it came.

**Fix.** [Attempts are ordered](../../decisions/ledger/ordering-attempts.md). An owner keeps all that it is shown, and chooses at the end.

**Found on the way.** The property test showed that a voter dropped a release beside any outcome, so a late copy of its claim could lead a superseded failure. It now keeps such releases.

A model tester then raced two repeats. Neither superseded the other, and the 422 of one replaced the receipt of the other. A success now leads any failure, and a repeat that is shown a new rival yields. The same tester showed that a full voter dropped the new record, so that `not-run` failed. It may now use the reserve.

**Tests.** `Attempts.GiveOneVerdictInEveryOrderOfArrival`, `models/supersede.pml`, `test_a_late_error_hides_neither_the_receipt_nor_the_loss_of_a_retry`.
