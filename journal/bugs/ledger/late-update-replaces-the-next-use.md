# An update that is read very late can replace its key's next use

**Open. Found by** a reader of [the rule of half a retention](late-dated-outcome-outlives-its-key.md).

**Cause.** A voter dates an owner's update by when it reads it. If that is after the key has expired and been used again, the first use looks like the later one, and the second's response is dropped.
It takes a pause of over a retention while the update waits in the voter's inbox or the owner's outbox.

**On the real programs** it did not show. With a retention of 300 s, one of three gateways was stopped for 460 s, once just before 60 responses and twice amid them. The keys were used again after 304 s.
All 540 retries, at all three gateways, got the second response. We did not trace what discarded the late updates.

**The other suspect** was a dead gateway's claim that is marked as lost long after the winner's outcome. The sweeper already leaves a claim alone if it finds an outcome.

**Options.** None was built.

| Option | Why not |
| --- | --- |
| Demand a whole retention again | It brings back the bug of the short pause, and a longer pause still does this |
| Date an outcome by its claim | A silent owner's retention must begin when it settles, or its key expires early and runs twice |
| A voter abstains from what it reads just after a long gap | The owner then sends it again, just as late |
| That, and owners send each update's age | The likely fix. A wrong age makes a key expire early, so it needs the model, and voters of 0.5.0 ignore it |

**Test.** `BookTest.AnOutcomeThatIsReadAfterItsKeysNextUseDoesNotReplaceThat` is expected to fail.
