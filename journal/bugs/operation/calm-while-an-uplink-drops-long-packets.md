# Status is calm while the provider drops long packets

**Found by** a model tester. The router dropped packets over 1,200 bytes. All 400 payments of 4 KB timed out over 40 s, and status said calm throughout.

**Cause.** Handshakes finish, and a request whose body has not arrived is in no count. [The probes for long packets](calm-while-long-packets-are-dropped.md) cover only the backhaul.

**Fix.** Status says that connections lead to no response, by [the same check as for rules](calm-while-a-rule-stops-every-payment.md). It still misses the fault while short requests are answered.

**Test.** `test_status_is_not_calm_while_the_provider_drops_long_packets`.
