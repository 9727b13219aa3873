# At the edge of their caps, origins swap requests

**Found by** a [full-size run](../../measurements/where-the-time-goes.md) that fell to 20% on time before its flood began.

**How it showed.** Slow confirmations left every gateway a little short of permits. On nine gateways, each then sent 3,400 to 4,900 of its 10,000 requests a second to other origins, and took as many back.
A detour is claimed twice and crosses two gateways, so each gateway took about five cores. That made confirmations later still.

**Cause.** A gateway might send as many detours as it was sending already, plus a part of the room that hosts reported. When confirmations come now sooner and now later, hosts show room for moments.
Each such moment raised the rate, and nothing lowered it, since a gateway that sends and takes equal numbers reports the same demand as one that does neither.

**Fix.** Guests beyond what chance explains are subtracted from the rate that may go on. In the model, with two seeds, detours fell from 25 and 69% of the requests to 0.8 and 0.3%.

| Tried first | Result in the model |
| --- | --- |
| Steady confirmations and clients that never retry | No swapping. It needs the swing, and perhaps the retries |
| Subtracting all guests | The same gain, but a draining origin with a cap of 120 used 94% of it. At small caps, swaps do even out chance |
| Counting a host's own detours against its room | It helped only with small swings |
| Counting only the room by which a host exceeds home, or a host's peak of unread requests | Little further gain |

**Left.** Where confirmations swing past half a second, requests still circle. The likely cause is that gateways then reach their limit on unread requests, whose detours have no rate.

**Test.** `EvenOrigins.AtTheEdgeOfTheirCapsDoNotSwapRequests`.
