# A flood past one service's limit shut out the others

**Found by** a model tester. At a cap of 200, a service with `max_rps = 80` was sent 500 requests a second from 1,000 addresses. Another service lost 88 of 90 new connections, and a passthrough service 28 of 30, with a third of the cap free.

**Cause.** Every request counted as demand for the cap, even if its service's own limit refused it. So the mesh seemed full, and its one door turned newcomers away.

The options ran in `tests/admission`'s model, at a cap of 200. The flood asks 10,000 a second of a service that `max_rps` or `max_in_flight` holds to 80. Another service gets 400 newcomers in 10 s, and one burst that does fill the cap. The ranges are over twelve seeds.

| Option | Newcomers turned away | Requests refused |
| --- | --- | --- |
| Take a request off the demand when such a limit refuses it, and let a service join the queue only at its `max_rps` | 11 to 137 | 0 to 11 |
| **While a service is flooded, count only what it is granted, and let it join only a short queue** | 0 to 3, all during the burst | 0 |

The first looked sufficient, and passed with real clients at twice the cap. But while no permit is free, a service's limit is not reached, so the whole flood passes the first check and counts until it is refused.

A service counts as flooded once what is asked past its limit exceeds a tenth of the gateway's share a second. A service that only touches its limit must not count, because its refusals are then what tells the door that the cap is full.

**Still open.** There is one door. A flood that fills the cap itself turns away newcomers to every service.

**Tests.** `test_a_flood_past_one_services_limit_shuts_out_no_client_of_the_others` and `Services.AFloodPastTheLimitOfOne*`.
