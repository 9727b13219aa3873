# What to ask of a neighbour

## The problem

Most of the requests that steering still loses are on a link that is itself full, beside a source that no route can part them from.
Only the neighbour can help there. Some take Flowspec, some take it and do nothing, and none says which.

## Choices

**Junk is dropped at all times.** A rule takes up to 10 s, and this one can hurt no client. It also gives the evidence: a link that carries none of the
junk that others do has a neighbour who obeys. That is known before the first plan. The belief is copied to the neighbour's other links until they show their own.

**Dropping junk is worth less than we had reckoned.** An earlier estimate took 85% of the default flood's bits to be other than TCP. The lab's forged ACKs carry
payloads, so it is 53%, and 35% of packets. The model now takes its sizes from the code that makes the real packets.

**The policer goes on at every such link when any overload begins,** at the room that the site has left. It then bites only where packets would be lost anyway,
and a link is ready before a plan sends a flood to it. A fixed low rate would be simpler, but a hundred rules cannot list all of a real link's clients.
A standing policer would save a few seconds, and hide the flood's size from the first plan.

**A policer hides what it drops.** So a link at its rate counts as an overload, or the hold-down would lift the policer into the flood.

**The order names no destination or port.** A site fills those in from its own config, so a confused leader cannot cover a stranger's address.

## What each part gains

Percent more misses in the model, with thin links and a quarter of transits enforcing. There were 166 runs on 28 seeds, and the standard error is 2.9.

| Change | Misses |
| --- | --- |
| No policer: only junk is dropped | 12.2 |
| Filters in force, but plans that ignore them | 10.2 |
| Listing only the link's own clients, and not those that a change of exit would bring | 5.1 |
| A floor of a quarter of the site for unknown sources, not a tenth | 2.2 |
| Guessing that a policer hides 1.5 times its rate, not 3, which we kept | -4.3 |

The first planner took a policer to leak a fixed share. Assuming 5% and not 15%, with fewer unlisted clients, cost 0.8 points: it piled the flood on links that could not hold it.
The lab's forgers draw their addresses as clients are drawn, so a list that covers a tenth of all clients passes a tenth of the flood, and all of a bot
that lives in a listed network. The leak is now at least a quarter, and more where more is measured.

Under a flood of pure TCP, with thin links and every transit enforcing, the policer took two seeds from 96.6 to 97.3 and from 93.2 to 95.7. Enforcement can then be learnt only from
the load's fall, which takes 12 s.

## What flatters these figures

The lab gives each network one prefix, and has 4,000 connections, so 95 rules list nearly all of a link's clients. On a real link they would list fewer.
The planner is told the share that is left out, but that has not been tried at size.
