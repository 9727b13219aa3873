# Status says calm while the backhaul drops long packets

**Found by** a model tester. The gateway's host dropped packets over 1,400 bytes, though the manual asks for an MTU of 1,500. All 160 payments of 4 KB timed out, and after 12 s status said calm.

**Cause.** It was not traced. The nodes still hear each other, and a request that never arrives whole is not counted.

**Open.** No fix was tried.

**Test.** `test_status_is_not_calm_while_the_backhaul_drops_long_packets`, expected to fail.
