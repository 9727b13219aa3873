# One stopped nginx worker broke the cap

**Found by** a model tester.

**How it showed.** With one of four workers stopped for 2 s, a cap of 120 saw 129.

**Cause.** The workers share a listening socket, so every probe met one that was running. The stopped one kept its open connections.

**Fix.** [Proof that a request was read](../../decisions/admission/proof-that-a-request-was-read.md). A request that times out there keeps its connection and its permit, and so does a health check.

**Test.** `test_the_cap_holds_through_freezes_loss_a_partition_and_a_restart[nginx]` (121 of 100 before) and `test_the_cap_holds_when_a_process_is_frozen_for_longer_than_the_timeout` (134 before), in `tests/faults/test_cap.py`.
