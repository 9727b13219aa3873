# A flood of small frames was never seen as an overload

**Found by** a model tester. A link offered five times its rate in 60-byte frames read 72% full, and the planner stayed calm.

**Cause.** Capacity is the wire's, and the meter counted only the frame, without the 24 bytes of preamble, checksum and gap. The lab's links made the
same mistake, so no run could show it.

**Fix.** The meter adds 24 bytes a packet. In the lab every rate is now the wire's: links charge the 24 bytes, and a flood's frames are that much
shorter, so a scenario's ratio of flood to capacity is as it was. The lab has its own constant, and does not borrow the product's.

**Cost.** Load in `status` and the metrics reads higher, by 2% for full frames and 40% for the smallest.

**Test.** `LoadMeter.ALinkThatIsFullOfTheSmallestFramesReadsAsFull`, `test_a_flood_of_small_frames_is_seen_as_an_overload`.
