# After a restart, a gateway answered a recorded handshake

**Found by** a model that read the code. Whoever had recorded a site's first packet could send it to the restarted gateway from any address, and got a response.

**Cause.** A site behind a NAT speaks from an unknown address, so the first address to bring a hello is answered. A restart forgets which that was.

**Fix.** A small packet with the time of sending goes ahead of each hello, under the same key. An unknown address counts as the first only if that time is after the listener's start, and after that of any working session with the sender.
A challenge would need no clock, but is itself a response. The time could not go in the header, which 0.4.0 must read, nor within TLS, whose hello is repeated unchanged for 3 s.

**Cost.** A site behind a NAT whose clock is slow needs a relay after the listener's restart, or waits that long.

**What is left.** A recording is still answered if it is of a node of 0.4.0, if the running listener never got the original and still cannot reach its sender, or if the dialler's clock was so fast that its time lies after the restart.

**Test.** tests/faults/test_recorded_hellos.py, `TransportTest.AfterARestartARecordedHelloGetsNoAnswerAndASiteBehindANatDoes` and `AHelloThatWasLost*`.
