# One table of limits, with one ranking

Each limit beside the cap had its own arithmetic. Some refused at once, some waited by deadline, and none knew of partners.
They are now the rows of `Limits`, and a request waits for any of them in `Lines`: partners first, then regulars, then by weight.
Shards post the best rank that waits in each line in shared memory. A notice lapses after 50 ms, so a dead shard blocks nobody.

A line at a service's own limit is short, so that a flood is still refused before its keys are claimed.

## A service's limits move between siblings

A detour to a sibling would have served HTTP only, and not when the sibling is dead. So gateways divide `max_rps`,
`max_in_flight` and `max_connections` by need, in `Division`. A rate is a pool of places that each cool for a second, so one protocol serves all three.

While a sibling is silent or deaf, or runs 0.4.0, a gateway keeps to its even part. It takes a silent sibling's part once it has inherited its share of the cap. The places in flight that the sibling last held stay taken for 10 s, since it may only have paused.

## What it costs, and what is left

- A request at a service's limit may wait 1.5 s for its refusal, which came at once before.
- A request counts for `max_rps` from its confirmation, or from 0.1 s after it left the gateway if that is sooner. So a slow service gets 91% of the value, by arithmetic.
- These limits are weaker than the cap. A sibling that is cut off but still has clients keeps its even part beside its heir's, and links that it holds beyond that part are not counted after those 10 s. A restart forgets the last second of `max_rps`.
- A request that was confirmed and then times out has its connection closed, and so gives up its place.
