# One deadline for a request's stay

## The problem

At 60 sites, `over-cap` had 53 refusals that took over 2 s, and the mission had 9 while its clients first connected. The queue for permits already
ended at 1.5 s. With 6 sites there were none.

We first suspected that a detour lost the time already spent. A log of every refusal cleared it: with 6 sites, home and host together never passed 1.6 s.
With 60 sites on 7 cores the same log showed claims coming back in bunches, after up to 1.4 s. Nothing looked at the deadline while a key was being claimed, and
a guest claims twice: the worst had spent 0.96 s at home and 1.27 s at its host. The late refusals of the first runs came in bunches too, which fits, but those runs had no such log.

The five examples kept from the mission were all from one shared address. An address that opens many connections is heavy and stands last in the queue, so we take it that they were refused, at 80% of the caps, when a stall
had bunched the load.

## The design

The deadline is set when a request is screened, less the time that it has lain in the tunnels' socket and before its worker.

| When it passes in mid-claim | Why |
| --- | --- |
| Excess is refused at once, and its claim is released when it comes | It would have been refused anyway |
| A request that fits the mesh waits on, and gets the next permit | A refusal now would be needless, and one afterwards late as well |
| A gateway that hears no majority of gateways waits too | It could not free the key, and a 503 promises that the key is unused |

## What it gave

| Run | Before | After |
| --- | --- | --- |
| The mission's opening, 60 sites | 9 late refusals, on 8 cores | None on two seeds, on 7 busy cores |
| Excess demand, 60 sites on 7 cores of which about 2 were stolen; both runs invalid | 195 late refusals, 12 served late | 79 and 64, with less CPU still |

Both "after" runs had the shorter wait described below. In the second, the gateways' log had explained only a quarter of the late refusals. The rest of the time
passes where a gateway cannot see it, at sites that are waiting for a core.

We tried 1.3 s in an overloaded mesh, to leave more for the way in and out. Over 12 seeds of the model it raised on time from 72.1% to 73.2%, and lowered the worst use of the caps from 98.3% to 97.9%. One
run on real packets then had 5 s at 94.6%, under the promised 95%, so we took it out.

## Needless refusals at the SYN

We suspected the door that shuts under strain, whose 5 s of widening matched the 6 s of refusals after a flood. Every door was open. Both cases were a site's flow table.

- After an origin returned, one copy of an ended run's flows took a site from 97% to 106% of its table.
- After `full-link` the gateways had 870 sockets for a table of 4,500. About 110 connections a second had been closing under loss, and those that the client does not confirm linger for 70 to 300 s.
  Forgetting them sooner would leave their clients without a reset. They now [give way when the table is crowded](../flows/closed-flows.md).
