# The backlog after an outage

When a dead site's routes move, or the whole mesh is back from a power cut, all that clients could not send arrives at once. At 83% of the caps, only about 40 requests a second of 360 are spare for it.
The runs below are at 1:1000, one of each, on cores that other work shared.

## Steady merchants

With an origin off, 55% of the merchants' requests failed and 14% of the others'. We first looked for a flaw in admission. But the lab's merchants begin at time zero, 15 s before the fault,
so their history was under half of their rate. With the fault at 105 s, 2.7% of theirs failed and 31% of the others'. The scenarios whose names end in `-later` do that. The earlier ones stay, and show what a newcomer gets.

A backlog did count against a steady merchant. Thirty seconds of its payments at once are far beyond its history, while a shopper's one or two are within anyone's allowance.
A busy source may now make up for up to 40 s of what it usually has. That gives a bot with a history nothing that it could not have had evenly.

| Failed, of merchants' and of others' requests | Before | With arrears |
| --- | --- | --- |
| `site-power-off-later`, seed 507 | 5.4%, 2.7% | 3.6%, 3.2% |

Arrears count only beyond 4 s of the usual rate. Otherwise each request of a steady source would make up for the gap before it, and its allowance would double.
After a restart of every gateway, the rates from their disks counted as too young to excuse a retry. They now count as settled.
