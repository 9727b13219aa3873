# Two gateways at two origins failing together

With three origins of two gateways, that stops about a quarter of the keys until one returns. The third voter of those ranges has nearly every claim, but cannot prove it:
a claim may have won at the two dead voters, and run, with its third copy still on the way. These designs were weighed on paper, and none is built.

| Design | Cost | Verdict |
| --- | --- | --- |
| Align the seats, so that a range is at A1, B1, C1 or at A2, B2, C2 | None | Half of the pairs then stop nothing, and half stop 50%. The mean is the same |
| Trust the third voter after a wait | None | Charges twice if a dead owner's packet was lost |
| Wait for all three voters while all are up | The farthest origin's round trip on every payment | Too dear |
| A second voter at each origin | Twice the CPU, disk and memory | Too dear |
| The third voter, together with every owner's claims that it has not confirmed. Each owner also leaves those in a sibling's memory before it sends a request | One local message a batch, hidden behind the round trip to another origin | The cheapest that works |

The last changes what a term's past is. It needs every live shard to be fenced and heard, a rule for owners with no live sibling, and a new part of `models/claim.pml`.
A mistake there charges twice, while today's fault only refuses, so it waits for that model.
