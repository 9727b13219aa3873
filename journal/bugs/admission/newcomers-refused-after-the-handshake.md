# Excess newcomers get 503 and not a reset (lessened, still open)

**Found by** the developers. For 100 newcomers that were reset at the SYN, 15 got in and had 503. Bursts were also refused at 85% of the cap.

**Cause.** A gateway worked out its room from its own demand, which at small caps is mostly chance, and only the errors upward let anybody in. An origin stopped rationing at each lull.
And one second over the caps counted as excess, which shortens every wait.

**Fix,** from [the work that was set aside](../../decisions/project/unreleased-work.md). Room comes from the open connections of the whole mesh, which reports now tell. Rationing ends only with the mesh's excess. The door aims at a backlog of 0.4 of the reserve, where it was 0.7.
Light requests are excess only once they would have built a queue of 0.15 s.

| In `tests/admission`'s model | Before | After |
| --- | --- | --- |
| 503s for 100 resets, three origins at 1:1000 | 12 to 18 | 5 to 6 |
| The same at 1:200 | 9 | 3 |
| Five origins of three gateways | 36 to 51 | 32 to 37 |
| Refused at 85% of a cap of 120, of 80,000, mean of 20 seeds | 62 | 11 |
| Seeds of 20 in which a sibling's drain left under 95% in use | 7 | 0 |

A model tester then ran the lab's `over-cap` at 1:1000 with 8 sites, with and without this change, side by side on six cores, which were too few.

| Seeds 43 and 44 | Before | After |
| --- | --- | --- |
| On time | 82.8%, 83.5% | 83.2%, 84.0% |
| 503s | 4,811, 4,651 | 3,234, 3,199 |
| Violations of promise 3 | 2, 0 | 0, 0 |

One shorter run of each at 1:400, with CPU to spare, gave 79.2% and 79.9% on time, and 4,875 and 3,489 503s. Resets after the handshake rose from 11 to 22. No run had a cap as large as 6,000.

**Cost.** In the first 20 s of an excess at a cap of 6,000, up to 6.2% of those served are late. That was under 5%, which is the test's first bound.

**Failed tries.** The constants were chosen among about 50 trials against these tests. Without the last change, no choice passed them all. Serving a newcomer just before its deadline left 1 to 2 in 100,
but took 3 points from the share that is on time, and refused more on open connections. With no backlog, under 95% of the cap was used.

**The backlog is now 0.3.** Once regulars passed a closed door, one of the test's three seeds left 5.4% of the cap unused at five origins of three gateways. That was not new: 3 of 24 seeds had done so before.
We guessed that a deeper backlog would help, and it did the opposite. These are 24 seeds of that shape:

| Backlog | Seeds under 95% | Mean of the worst use | 503s for 100 resets |
| --- | --- | --- | --- |
| 0.6 | 8 | 95.3% | 47 |
| 0.5 | 6 | 95.7% | 43 |
| 0.4 | 4 | 96.2% | 33 |
| 0.3 | 0 | 96.3% | 22 |
| 0.25 | 0 | 96.4% | 20 |

At 0.25 a seed of three origins at 1:2000 fell under 95%, so the margin is thin on both sides. Refilling in 1.0 or 2.2 s, in place of 1.5, did not help.

**Tests.** The hard limits in `NoLullLeavesTheCapUnusedAndNoRequestWaitsLong` and `ABurstAtOneIsServedWhileTheOthersHaveRoom` are tighter. Their first bounds, and `test_excess_newcomers_are_refused_at_the_handshake`, are still expected to fail.
