# Telling bots from merchants

## The problem

In `bots.toml`, 10,000 connections a second finish their handshakes and send valid payments as fast as they are
answered. Clean demand already takes 83% of the caps. A limit for each address cannot work: a NAT address with 100
clients sends 7.5 requests a second, and a bot 200 ms away sends 3 to 5. And a merchant with a busy connection pool
looks exactly like one bot.

So the gateway judges connections before addresses, and acts only on a combination: several strangers at once, that
never pause, while the cap is tight, and that then ignore `Retry-After`. Alone, each sign only lowers a request's priority.

## What happened

All runs are at 1:1000. Those with 8 sites shared their machine.

| Version | Bots' share of receipts | Handshakes refused | On time | Run |
| --- | --- | --- | --- | --- |
| A connection is hasty beyond 5 requests and 1.25 a second | 11% | 1,005 | 91% | 8 sites, 80 s, invalid for load |
| Also send a stranger's third request in a row to the spare permits | 41% | 39,293 | 63% | 60 sites, 180 s |
| Count never pausing as haste, however slow the answers | 2.9% | 0 | 98.6% | 8 sites, 70 s |

The first version banned the bots, but each had about seven requests at normal priority first. At ten new bots a second
that alone is more than the headroom, so the door shut on real clients.

The second was meant to shrink that allowance, and switched the defence off. A request that waits for a spare permit
waits up to 2 s, and the connection earned credit meanwhile. No bot was ever hasty, so no siege began, and after 30 s the
bots were regulars. The unit tests passed, because they answered at once. The lesson: a measure of rate is worthless once
our own queue sets the rate. What a closed loop cannot hide is the gap between an answer and its next request.

## A false alarm

The benchmark's 256 back-to-back clients were all dropped within a second of a gateway's start. A new gateway sits out
its predecessor's permits, so requests waited, which counted as a tight cap; and every client was a stranger. Real
merchants would have met the same after each restart. Now the cap is tight only if demand is at least three quarters of the share, and
busy regulars are kept on disk.

## Clean clients were banned

When a flood ended after 100 s of heavy loss, nine clean addresses were banned in a run with no bots. Their requests had
queued, so they sent them back to back, on new connections that landed at gateways which had never seen them. For its first
hundred requests a backlog is a bot. Two things differ: it has a past somewhere, and it ends. So a gateway now asks the
others about each hasty stranger before it counts it, and a ban takes 60 ignored refusals instead of 3. The wait is nearly
free, because a refused request takes no permit.

## What still gets through

Bots that behave for 30 s, pause now and then, or use a connection for each request. They get a fair share and no more.
Telling them apart needs the application's knowledge of accounts.
