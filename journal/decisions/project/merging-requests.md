# A request's path in shards

The shards were built on a proxy that lacked the fixes of 0.2.0 and later. This entry covers the exchange, the relay, the pool, keys and hiding.
They have the shards' structure, in which `IncomingRequest` and `Reply` hide the client's framing, and the workers' behaviour.

## Memory for bodies and decoders

A worker had 256 MiB for bodies, and a reserve of 64. The number of shards follows `max_connections`, so `workers = 1` can mean 11 of them.

| Option | Result, by arithmetic, for 11 shards |
| --- | --- |
| Each shard gets a worker's budget | Clients can tie up 3.4 GiB in place of 320 MiB |
| The budget is divided | Each has 23 MiB, or 32 with the floor that it had. An archive's decoder needs 104 MiB free, so [clean archives are cut](../../bugs/hiding/clean-archives-are-cut.md) again |
| The budget is shared | One shard can use all of it, and all together no more |

It is shared, in `proxy/worker/usage.hpp`. Each shard writes only its own part of a gauge, and readers add the parts up. A dead shard's successor clears
its parts, so there is no lock to be left held, and the supervisor only hands the memory out.

Sharing the total was not enough. A source's connections are hashed over all shards, so each would see an eleventh of what it holds, and the rule that a
source leaves as much as it holds would give it 117 of 128 MiB in place of 64. Large bodies are therefore counted by source in two hashed tables, and the
lesser count is taken. Small bodies are counted in each shard, and multiplied by the number of shards, since it takes hundreds of connections for them to matter.

An ordinary request writes nothing that is shared: a shard publishes its total only when that has moved by 256 KiB. So the others can be wrong by that much for each shard.

The last room for an archive's decoder, and the eight ranges that may skip far into a body, are gauges too. What is remembered of clean files stays with each shard,
so a download that is resumed on a new connection may draw its start from the application once more.

## Other mechanisms that changed

| | |
| --- | --- |
| Proof that a request was read | The shards inferred it from the time of writing. That is gone, with `on_written` and `Lease::is_new`. [Proof](../admission/proof-that-a-request-was-read.md) stays |
| A second try after a host's refusal | Both lines had added one. The workers' stays, since it also covers a silent host and ends within the 2 s for a refusal |
| Names | A reload can give a `Host` to another service while a body is arriving, so the name is checked again against the version that will run the request. A guest's is checked too, and gets `no_application`, so that its home tries elsewhere |
| Applications by name | A change in the DNS is a reload. `Pool::succeed` carries each address's trials over, and a new address starts with none |
| The search for addresses | It classifies 64 bytes at once, as the shards did, with every spelling that the workers had learnt |
| Counters | Both lines had taken places 8 and 9, and added a thirteenth ending. The counts of refusals and endings now follow their enums |
