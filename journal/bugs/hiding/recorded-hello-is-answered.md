# After a restart, a gateway answered a recorded handshake

**Found by** a model that read the code. Whoever had recorded a site's first packet could send it to the restarted gateway from any address, and got a response.

**Cause.** A site behind a NAT speaks from an unknown address, so the first address to bring a hello is answered. A restart forgets which that was.

**Fix.** A small packet with the time of sending goes ahead of each hello, under the same key. An unknown address counts as the first only if that time is after the listener's start, and after that of any working session with the sender.
A challenge would need no clock, but is itself a response. The time could not go in the header, which 0.4.0 must read, nor within TLS, whose hello is repeated unchanged for 3 s.

**Cost.** A site behind a NAT whose clock is slow needs a relay after the listener's restart, or waits that long.

**A gap in that fix,** found by a model tester: a fast clock dated the recording after the restart. So while a session works, a time also counts only if it is the latest from its sender (tests/faults/test_hellos_from_fast_clocks.py).

**What is left.** A recording of a node of 0.4.0 is still answered. So is one whose sender is out of reach, if the original was lost or a fast clock dated it after the restart.

**Test.** tests/faults/test_recorded_hellos.py, `TransportTest.AfterARestartARecordedHelloGetsNoAnswerAndASiteBehindANatDoes` and `AHelloThatWasLost*`.
