# Handing a gateway's connections to a new process

**Problem.** At 83% of the caps an upgrade drained for 469 s, and reset every passthrough link. A killed main process lost 7 outcomes.

## Designs

Only the last was built, so the others have no figures.

| Design | Why not |
| --- | --- |
| A drain whose quiet period does not restart | Each straggler shows that more requests would cross the close. It trades failed requests for time, and still ends every link. The drain is unchanged |
| Old and new processes side by side, as at a site | Both would need the gateway's port, voter's disk and share. It would keep streams, and leave no gap |
| Keep the run's id across the exec | The ledger and the cap take a run for one memory of claims and permits |
| **Hold requests, park the connections, and exec** | Chosen. Nothing in flight crosses, so the ledger and the cap see an ordinary restart. [docs/internals/gateway.md](../../../docs/internals/gateway.md) |

## When to let held requests go

`seawall-lab run scenarios/failures/gateway-upgrade.toml` at 1:1000 on 4 cores, with about 700 connections at the gateway. Each row is one run, and all but the first
had `--set duration_s=40`. None had a reset, a failed payment or a lost outcome.

| Release | Seed | Signal to release | Missed | 503s | Promise 3 |
| --- | --- | --- | --- | --- | --- |
| Once the new process has its own share, paced by the queue | 38101 | 4.5 s | 261 | 5 | Broken: 25 requests waited over 2 s |
| Once it has a host for detours, counting the hold as a wait | 38101 | 2.8 s | 87 | 11 | Broken: 9 refusals after 3.5 s, probably claims made before the ledger was available, and 3 needless ones |
| The same, once the ledger is available too, and after 1.25 s at the latest | 38101 | 3.4 s | 139 | 1 | Broken: 1 late, 1 needless |
| **The same without that deadline, counting 1 s at most** | 38207 | 3.2 s | 216 | 23 | Kept |
| | 38419 | 3.1 s | 188 | 8 | Broken: 8 needless refusals |

The deadline went because a mesh of one origin has no detour: the deployment test got 4 refusals in 39,040 requests, where a drain had given none.
The last two designs were not run on the same seed, so the table does not show what the deadline was worth with several origins.

## Handing the permits over

In all those runs the new process had no share for about 2 s, so at peak some requests got a 503. Two waits made up that time, and both were for what a crashed run cannot tell: 1.75 s for its permits and loans to lapse,
and 1.5 s for its applications to catch up. A run that hands over can tell. It stops lending 2 s before, lists its cooling permits by the millisecond, and leaves its unread requests in the usual file.

With seed 504 and otherwise as above, requests were released 0.8 s after the parking. The fault cost 1 s of impact and 35 missed requests, with no 503, and promise 3 was kept.

The new process also used to wait 8 s for a service whose applications were down all along, and held every other service's requests meanwhile. It now waits only for what its predecessor had.

## WebSockets

A WebSocket has the state of its search for addresses, which can hold a half-decoded archive. Writing that down was not tried. Between two of the application's messages the search holds nothing, so a held
WebSocket stops reading there, and crosses as a passthrough link does, with the head of its handshake. One on a detour has its other end in a second gateway's session with the old run, and is still reset.

## Wrong guesses

- That waiting for a kernel socket to empty would do. One client that heard nothing held a restart for 60 s. The send queue now crosses too.
- That TCP and TLS were all of a connection's state. A second reader found the last refusal, which orders a pipeline, and the JA4 fingerprint. `tests/faults/test_handed_over_state.py` tests both.

## A killed supervisor

Its shards use the same hold, and exit when their requests have finished. They keep the mesh's port meanwhile, which keeps the next supervisor from starting.
`gateway-killed.toml`, seed 38311: 727 resets, no failed payment and no lost outcome.
