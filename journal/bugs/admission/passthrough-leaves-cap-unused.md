# A passthrough service cannot use 95% of its cap (open)

**Found by** a model tester. Under excess demand, its servers got 85 to 89 clients a second at a cap of 100. With 0.4.0 they got 100.

**Cause.** [A permit now cools 0.1 s later](checks-and-the-cap.md), so that a server that accepts late does not count more than the cap. Health checks take permits too.

**Not fixed.** Nothing tells a gateway when a server has accepted, and the cap is the brief's promise. A server's first byte would prove it, and could start the cooling early. That was not tried.

**Test.** `test_a_passthrough_service_uses_its_cap`.
