# "Not known" was read as "none"

**Found by** three model testers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Just after a controller's restart, a feed that cut off every client needed no `--force`. | No sample counted as no clients. | A change that could cut off more than three hosts gets 503 until the gateways in reach have reported, which they now do as a session begins. If none is in reach it needs force, unless the sites hear none either. Old samples stay until a new one comes. |
| In a hold, `rules list` said "0 of 0 rules". | It showed the store without a word. | It and `rules lists` say that the store is on hold or unchecked. They still succeed, since an operator must see what `resume` would accept. |
| `status --wait` passed with "0 rules" while the leader loaded millions. | Its needs counted as met without a loaded log. | Loading is a need. |

**Tests.** `WhileTheClientsAreUnknownOnlyAFewHostsMayBeCutOff`, `no_gateway_has_reported` and `until_a_hold_ends`. The third has none of its own, since a steady one needs a slow load.
