# One address makes others late with long replays

**Found by** a model tester. A client without a credential had eight responses of 950 KB stored, and repeated their requests on 500 connections to one shard.
None of 60 payments by new clients was answered within a second. With 100 KB and 1,000 connections, 50 of them were refused. The address was never limited. Short responses made nobody late.

**Cause.** From reading the code: a replay takes no permit, so the cap does not bound it. Yet `PacedSearch::step` treats the usual work on its bytes as free, and nothing charges for copying or encrypting them.

**Fix.** A replay is charged to its source like the gateway's own responses, and for each stored byte.

**Cost.** By arithmetic, a source takes turns once it has over 2,000 replays or 50 MB of them a second at one shard.

**Test.** `replays_of_a_long_response`.
