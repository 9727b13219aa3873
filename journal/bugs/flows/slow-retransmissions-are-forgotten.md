# A client that retransmitted after a long power cut was never reset

**Found by** a model tester. Every node lost power within a second of ten clients' handshakes, and came back 14 s later. None of the clients was reset in 135 s.

**Cause.** The log of flows had not been synced, so only [a repeated segment](lost-flows-hang.md) could draw the reset. That took three copies, and each was forgotten after 15 to 30 s. By then TCP waits 26 s, 52 s and more between copies.

**Fix.** A site remembers a copy for at least 130 s. Two copies are enough if they are 10 s apart, since the third only served to rule out a loss probe, which comes much sooner.

**Passed over.** To remember for that long always. A flood shows a site 4,500 segments a second, which would make over a million entries. So at 50,000 it forgets as fast as before.

**Cost.** A forger needs two copies for a bare reset, and not three.

**Test.** `Orphaned.ClientsThatHaveLongBackedOffAreResetAtTheirSecondCopy`.
