# Making the model agree with real packets

## The problem

The model first turned loss into late requests with a guessed curve, `0.03p + 0.5p² + 0.6p³`, and drew its own clients. On seed 1 it gave
`static` about 78% during the flood where real packets gave 67%. For the planner it gave 98.6% against 95.2%, on a heavily loaded machine.

## What real TCP did

From 73 s of steady flood in a 60-site `static` run, by the loss at each request's site. The machine was heavily shared.

| Loss | 0 | 7% | 18% | 34% | 49% | 57% | 83% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Requests | 11,346 | 769 | 1,264 | 54 | 318 | 329 | 2,994 |
| Late, real | 0.7% | 2.3% | 4.8% | 17% | 52% | 70% | 93% |
| Late, first curve | 0 | 0.5% | 2.5% | 9% | 21% | 29% | 71% |
| Late, model now | 0 | 1.0% | 3.9% | 17% | 44% | 63% | 96% |

Three things were missing.

- **The ledger and distance use a quarter of the second** before anything is lost, so there are fewer tries than three.
- **New connections.** They carry 4% of requests, and over a quarter of those were late at 18% loss.
- **Memory.** A late request holds up its connection while retransmissions back off, for up to a minute after the loss has ended.
  No curve of the present loss can show this, and it is what makes the first 20 s of an attack so costly.

So the model now keeps one number for each connection, the time of its next retransmission. Four constants were set by
comparing three candidates with the table above.

## The wrong guess

We took the whole gap for a curve that was too kind. Much of it was the sample: at 1:1000 a NAT holds 2.5% of all
connections, so two draws of clients from one distribution score very differently. The model now uses the real run's hosts and schedule.

## Result

On quiet machines, `static` scored 69.1, 78.2 and 72.3 on seeds 1 to 3, and the model 71.2, 79.1 and 72.5. Only seed 1 had been used for the fit.

The honest model was a shock to the planner, whose median fell from 98.7 to 96.5 before it was mended:
see [steering-search.md](../steering/steering-search.md).
