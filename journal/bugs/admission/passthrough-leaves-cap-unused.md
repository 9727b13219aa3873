# A passthrough service could not use 95% of its cap

**Found by** a model tester. Under excess demand, its servers got 85 to 89 clients a second at a cap of 100. With 0.4.0 they got 100.

**Cause.** [A permit now cools 0.1 s later](checks-and-the-cap.md), so that a server that accepts late does not count more than the cap. Health checks take permits too.

**Fix.** A server's first byte proves that it has accepted, and now starts the cooling. One that says nothing for 0.1 s still loses 9%: nothing else tells a gateway when it has accepted, and the cap is the brief's promise.

**Test.** `test_a_passthrough_service_uses_its_cap`.
