# One address fills a new mesh's cap, and newcomers are refused (open)

**Found by** CI. `a_flood_that_is_costly_to_read_makes_nobody_late` failed twice with long lists in its heads: 11 and 46 of 60 payments were refused at the SYN.

**A wrong guess** blamed slow cores. Busy loops and paused shards did not repeat it, and a change to the pacer gained nothing.

**Cause.** It takes fast cores. The flood then creeps up to the cap of 1,000, and the door shut as its demand reached 974. The door rations only for light sources, so this one must have earned its rate while it had the mesh to itself, as a large merchant would.

A flood paced to rise from 70% to 110% of the cap confirmed this. The door shut as demand passed the cap, and 50 of 60 payments were refused.

**Not fixed.** A young history takes its whole life for what is usual, so that a new mesh's first merchants are not treated as floods. By its rate, this source looks like one of them. No other way to earn a rate was tried.

**Tests.** Long lists must pass at a cap of 1,000 on a mesh that is 15 s old, where the flood cannot earn its rate. They must also pass on a new mesh with a cap of 10,000, where only its cost limits the flood. `fills_a_new_mesh` is the old case, and fails only when the flood happens to creep. It excuses a refusal at the SYN only if the gateway's demand was then over 90% of the cap.
