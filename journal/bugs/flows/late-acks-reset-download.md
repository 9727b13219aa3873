# Late acknowledgements reset healthy downloads

**Found by** a model tester, before release, in the fix for [old flows](old-flow-keeps-reset-from-new.md). A move away from a site with a full queue reset 3 of 20 downloads, and 5% reordering 1 of 20.

**Cause.** An ACK that was over 64 KB behind fitted no connection, so two of them passed for a rival on the same ports. And the deadline of one contest, long settled, could end a later one at once.

**Fix.** A segment with the connection's own sequence number and an older acknowledgement is only dropped. Each contest gets its own 4.1 s.

**Test.** `OldFlows.AreNotInferredFromAcknowledgementsThatWereLongOvertaken`.
