# Telling bots from merchants

This design has been replaced: see [one order of sources](one-order-of-sources.md).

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

## Lost packets passed for pauses

On seed 3 the bots took 7.3% of the origins' work, against 1.2% on other seeds. We suspected vouching, and logged each request's manner and each
address's record at every gateway. Seven bots were never banned, all in one network, and that run has one site full throughout. They had a round trip of 0.25 s, and one
request in seven came over 0.7 s after the last answer, at the gaps of TCP's retransmissions. Each such "pause" cleared the count of ignored refusals, so none of their connections
was ever reset, and together the pauses made the address look like a NAT with patient clients. Vouching came only at the end: three became regulars where a siege had lapsed.

A short gap proves haste, but a long one proves nothing. The difficulty is that a clean client behind the same link has a backlog and the same gaps.

| Option | Result |
| --- | --- |
| A longer pause | Backoff has no upper bound, and a client with a request a second would never pause |
| Let a pause forgive one refusal, or a few | Not tried. A clean client whose path barely keeps up ignores refusals without end, and would be banned |
| Doubt every pause of a hasty connection | Not tried. On a clean path it would ban a new merchant that sends in bursts |
| Doubt them only on a connection with retransmissions, and keep only as many refusals on the record as there were hasty requests | All bots banned, but the seven only after 37 to 77 s, with half their requests served meanwhile: 3.9% of the work, and established clients 99.28% on time |
| Also go on refusing such a connection after a doubted pause, once five refusals are on its record (chosen) | 1.8% and 99.85%, where the old rule gave 7.3% and 98.63%. One run each, on a busy machine |

The hasty requests are what makes this safe. A connection earns credit while its path is down, so a client within the rate is hasty for at most the
backlog that it began with. Serving doubted requests last, instead of refusing them, would repeat the second version above: the wait would earn the bot credit.

On virtual time, 50 bots at 15% loss were all left unbanned by the old rule, with 350 answers each in 280 s. Now all are banned, after about 12. At 25% it takes about 43.
With backoff unbounded, one of the 50 was then never refused at all. It had sent for 30 s without being hasty, which is a past, so it is only served last.

A false refusal of another kind remains. On seed 1 a new client pipelined three bursts, each under 0.7 s after the last answer, and got one `slow_down` by the rule for a third
request in a row. The old rule's run of seed 3 had one `slow_down` for a clean client too. Sparing the first few would widen every bot's allowance, and we have not measured by how much.

## What still gets through

Bots that behave for 30 s, pause now and then, use a connection for each request, or lose so many packets that they stay within the rate. They get a fair share and no more.
Telling them apart needs the application's knowledge of accounts.
