# What a restart waits for

**Problem.** Nothing in flight crosses [a hand-over](handing-connections-over.md), so a restart needs a moment at which nothing is. Under steady slow requests that moment never comes by itself. Three things cannot all hold then: a pause of a second, no request cut, and a restart that ends.

**Decision.** The pause gives way, since the brief promises exactly one run and a known outcome. `proxy::Work` ranks what a cut would harm, and [docs/internals/gateway.md](../../../docs/internals/gateway.md#restarting) has the limits.

Only the last design was built.

| Design | Why not |
| --- | --- |
| Refuse new requests at once | One payment of 6 s would fail others that could have waited |
| Wait for every transfer in the hold | One slow reader could keep everybody waiting |
| Hold only once | A download that began just as the door shut would be cut, and one slow payment would cost the others a 503 |
| **Wait while serving, hold, and do both at most twice** | Chosen |

If transfers outlast both holds and another gateway takes clients, [those clients are moved](../../bugs/proxy/restart-cut-overlapping-exports.md), for up to two more rounds.

A shard's word that it is at rest can be out of date, since a request that was still arriving may claim its key a moment later. So shards first refuse such requests and report again, and only then park.

A drain cannot fail. It waits for a claim beyond its 12 minutes, in its first stage if the claim is older than the drain.
