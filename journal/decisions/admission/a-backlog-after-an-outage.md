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
| The same, seed 510, on busier cores | Not run | 13%, 6.0% |
| `all-restart-later`, seed 510, likewise | Not run | 16%, 21% |

So steady merchants can still do worse when a site dies. We did not trace whether more of them than of the others were behind that site.

Arrears count only beyond 4 s of the usual rate. Otherwise each request of a steady source would make up for the gap before it, and its allowance would double.
After a restart of every gateway, the rates from their disks counted as too young to excuse a retry. They now count as settled.

## Why a power cut of 2 s still costs 50

The target was 25 s. Nothing is served for 10 or 11 s: 2 without power, 2 for the controllers to meet and agree, 2.5 for etcd to start and elect itself, 2.5 for a second member to join, and 1 for the sites' leases.
No site may serve sooner, since only the store knows the newest rules. That leaves a backlog of 3,300 requests. Spare room takes 40 a second of them and about 50 a second fail, so the mesh stays full for 40 s more.

| Option | Verdict |
| --- | --- |
| Resume faster | Mostly round trips and etcd's own timers. We saw about 2 s to gain, which is 9 s of impact. Not built |
| Spread the retries with a longer `Retry-After` | Fewer would fail, but the mesh would be full for over a minute. Not built |
| Serve first tries before retries | By our sums about 25 s, with a sixth more payments failing. It would also punish a client for obeying `Retry-After`. Not built |

So 25 s needs either a store that resumes within 3 s, or more failed payments.

## Detours that only swap

While the backlog drained, up to two thirds of the requests in a second took a detour, though no origin had room. A gateway may send away a little more than it already does, and its guests make its own clients wait, so the rate only climbs.
`experiments/net_detours` takes the guests off that allowance. With seed 509, 15% of requests then took a detour where 30% had. But clients gained nothing: 53 s of impact both times, and 8,662 missed requests against 8,759.
And an origin that drains got 112.8 a second where `Detours.FillAnOriginThatDrainsWhoeverTheExcessComesFrom` asks for 114. It may be worth another look where gateways are short of CPU.
