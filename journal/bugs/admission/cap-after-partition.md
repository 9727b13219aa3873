# A partition from the application broke the cap

**Found by** a model tester.

**How it showed.** After a cut of 8 s, an application with a cap of 100 read 145 in one second. A loss of 1% gave 203 of 200.

**Cause.** After the repair a probe was answered before the requests had been sent again, and their permits began to cool.

**Fix.** Probes no longer speak for such requests. [Proof that a request was read](../../decisions/admission/proof-that-a-request-was-read.md) has the design and its cost.

**Test.** `test_the_cap_holds_through_freezes_loss_a_partition_and_a_restart` in `tests/faults/test_cap.py`.
