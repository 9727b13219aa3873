# Responses between 32 KiB and 1 MiB were thrown away

**Found by** three model testers. At a tenth of the cap, with no fault and an empty disk, 10 to 23 of 40 retries got 409 `key_answer_withheld`.

**Cause.** Admission allowed 32 KiB a second for each permit of the gateway's own share, and silently dropped the rest. It was to keep one source from congesting the voters.

**Fix.** The budget is gone. Long answers wait in a queue of their own, which fills only half of a voter's window and does not count as congestion. A copy is dropped only when that
queue is full, and is counted.

**Not taken.** Dropping when the ordinary queue nears congestion: at 8 MiB for a shard, a burst of ten responses would lose some.

**Cost.** While voters lag, a gateway may hold 768 MiB more, or 96 MiB for each shard if that is more. One source's long responses can now use the disks faster. A short disk gives up long responses first.

**Tests.** `test_long_responses_are_all_replayed_under_a_small_cap`, `Owner.LongAnswersHoldUpNoClaimAndWaitWithinABound`.
