# With over 50 services, bots aborted a gateway

**Found by** a model tester, with 54 and 64 services and 800 clients that retried without a pause.

**Cause.** The cap's report has 8 bytes for each service and each of 100 flooders. It went as one datagram, and the mesh asserted that those fit a packet.

**Fix.** The mesh sends a datagram that does not fit as a message, which reaches the same handler. That covers every sender, where trimming the report would cover one.

**Cost.** Such a report is sent again if it is lost, so it may come late.

**Test.** `SwitchboardTest.ADatagramThatOutgrowsAPacketStillArrives`.
