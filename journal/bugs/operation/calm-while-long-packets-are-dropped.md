# Status says calm while the backhaul drops long packets

**Found by** a model tester. The gateway's host dropped packets over 1,400 bytes, though the manual asks for an MTU of 1,500. All 160 payments of 4 KB timed out, and after 12 s status said calm.

**Cause.** It was not traced. The nodes still hear each other, and a request that never arrives whole is not counted.

**Fix.** Each site sends each gateway a short and a long datagram, and gets them back. After 24 short ones in a row, status names the path. It routes nothing differently.

**Cost.** About 1.5 KB each way on each such path every 2 s, and 20 times that while a long one is missing. Gateways of 0.4.0 return neither, and so are never named.

**Test.** `test_status_is_not_calm_while_the_backhaul_drops_long_packets`.
