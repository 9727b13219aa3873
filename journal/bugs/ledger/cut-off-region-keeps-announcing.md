# A cut-off region kept announcing, refused payments and reset the others' clients

**Found by** two model testers. A site, one of three origins and the only controller were cut off from the rest. That site's clients got 503 `ledger_unavailable`,
although the other site could take payments. It also reset 40 of 40 connections to the healthy gateways.

**Cause.** The controllers' word alone declares a gateway dead, and a controller doubted itself only when it reached no gateway at all.

**No rule is right in both cases.** The region sees exactly what it would see if all other nodes had lost power. Then their clients should be reset in 5 s, and its site is the last.

| Option | In a partition | If the others are dead |
| --- | --- | --- |
| Believe it, as before | Resets the living, and refuses payments | Right |
| Announce a longer path | No help against a local preference, and the resets remain | Right |
| Always withdraw | Right | Dark for good |
| Withdraw for a while, if the loss came at one stroke | Right for that while | Dark for that while |

**Fix.** The last. One cut is far likelier than the death of most origins and a site within a second, and keyed requests are refused after such a death anyway.
The nodes that a controller loses together must be able to serve by themselves, and it must reach no more than half of the sites. It then accuses nobody for 5 minutes,
and says that it is outnumbered. A site that hears so from most controllers, and reaches only a minority of gateways, withdraws.

A site of 0.5.0 does not understand that word. As first built it neither withdrew nor reset anybody, so its clients hung, as a model that read the change saw. The controller now
still names the silent gateways, and it is the newer sites that disregard them.

**Cost.** If most of the mesh does die at once, the rest serves no request without a key, and resets nobody, for 5 minutes or until the controllers restart.

**Still open.** A longer partition, a controller that restarts during one, and a region that has most of the sites. Asking the service's address through the uplink would tell the cases apart.

**Tests.** `WitnessOfRegions`, and the two on regions in `tests/faults/test_cut_off_origins.py`.
