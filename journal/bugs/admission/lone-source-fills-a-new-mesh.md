# One address fills a new mesh's cap, and newcomers are refused (open)

**Found by** CI. `a_flood_that_is_costly_to_read_makes_nobody_late` failed twice with long lists in its heads: 11 and 46 of 60 payments were refused at the SYN.

**A wrong guess** blamed slow cores. Busy loops and paused shards did not repeat it, and a change to the pacer gained nothing.

**Cause.** It takes fast cores. The flood then creeps up to the cap of 1,000, and the door shut as its demand reached 974. The door rations only for light sources, so this one must have earned its rate while it had the mesh to itself, as a large merchant would.

**Not fixed.** That needs another way to earn a rate, and none was tried.

**Tests.** The case of long lists has a cap of 10,000, so that only its cost limits the flood. `fills_a_new_mesh` is the old case. It is expected to fail by refusals, and never by delays.
