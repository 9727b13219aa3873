# Ending connections without leaving a client hanging

Sites drop every packet of a flow that they do not know, silently. That is what defeats an ACK flood, and it
means that any connection which is forgotten too early hangs until the client's own timeout, 80 s in payment SDKs.
Each case below was worked out before the code was written, and each is a test in `tests/flows`.

| Case | What would go wrong | What is done |
| --- | --- | --- |
| The gateway dies while a client waits for its answer | The request was acknowledged, so the client sends nothing more, and nothing draws a reset | Sites probe the dead run's flows. A reset cannot be sent blind, since clients take one only at the exact sequence number |
| The client sent a packet just before the verdict | With a 400 ms timer it retransmits at 2.8 s and next at 6 s, past the promised 5 s | Sites remember the last acknowledgement of flows that they carried lately, and reset those at the verdict |
| The gateway restarts between SYN-ACK and ACK | The new run's keys replace the old, and the cookie fails silently | The filter also tries the keys of ended runs |
| A site starts after the gateway died | It never had the flows | Gateways copy each other's flows and offer them |
| Everything restarts | Nobody has the flows | Each gateway logs its own to disk |
| The gateway's own reset is lost | The flow has left the directory when the client next speaks | A closed flow lingers and is probed until the client confirms |
| A paused gateway wakes after its clients were reset | A request waiting in its socket buffer would run, though the client saw it refused | It drops what queued up during the pause |
| A client finishes the handshake and stays quiet | If the bare ACK were ignored, the cookie would expire before the first request | The gateway probes after 1 s, and adopts a client that answers. A forger never does |

## Death is not final

A verdict of death could have fenced the gateway for good, so that it had to restart on waking. But a 4 s pause would
then cost all its connections, and a fence needs agreement, where a revocable verdict needs only a count of recent
testimony. Nothing unsafe follows from waking: a client that was reset retries with its key, and the ledger stops
the second run.

## What the lab found

A scenario that cut the power of every node at once left two clients hanging. Both had their SYN-ACK and had not yet
been heard by the gateway. The log on disk had the flows, but the cookie keys had travelled apart from them, in
datagrams, and died with the sites. Keys are now part of a run's entry in the directory, so they are copied and
logged as its flows are.

Reading that code again showed a second gap: a site that was cut off while a gateway opened flows and then died
took its own stale copy for complete. Copies now carry a position, and a site fetches any that is later than its own.

A test of reused ports then failed once, after many passes. The gateway took a segment for the old connection's if
its acknowledgement was within 64 KiB, which looked like one chance in 65,000. But one gateway's cookies share their top
11 bits, so it was one in 32, and the new connection was swallowed. A segment with a valid cookie now has to match
exactly. After the fix that test passed 200 times in a row.

## The soak's hang

In a 30-minute soak one connection finished its handshake and timed out with no byte acknowledged, 68 s after an origin had
lost power. Its history was not kept, so every silent drop on the way from a cookie to a reset was listed instead.

| A client is dropped in silence if | Now |
| --- | --- |
| Its gateway restarts, and its cookie is under the key that was not signing. The filter had two keys for a gateway, and the new run was told to take that one's place | The filter keeps the keys of ended runs apart, and tries them on unknown flows |
| Its gateway restarts twice, which displaced both keys | The same |
| It retransmits its first segment after the key's 100 s | Keys last 16 minutes, unless the spent cookies grow too many |
| Its gateway answers and dies before publishing the flow, a window of about 6 ms | The answer waits for the publication |
| That publication is lost, and the site's provisional entry expires | The entry stays while the gateway is out of reach |
| Its first segment is lost, so that later ones and its answers to probes bear no valid cookie | The gateway matches them to the silent handshake |
| A gateway that wakes from a pause drops its packet | It is probed |
| The tunnel loses its packet, or it has backed off too far | See [stalled-connections.md](stalled-connections.md) |
| Its gateway dies before hearing of it, and only its later segments arrive | The daemon [guesses the first sequence number](../../bugs/flows/lost-flows-hang.md) for a few of them |

`scenarios/faults-handshakes.toml` was written to crowd these together. The old program left five connections half-accepted in it, as
the soak had, and the new one none. The soak's gateways restarted once, which points to the first row, but that is inferred.

With four times the flood that the sites could take, the same scenario then showed a reset that came 15 s late. The site had
reset the client at the last acknowledgement that it saw, but the next one had been lost, so the number was stale. Sites
now also try the end of the last reply that they passed.

Dropping the old scheme also dropped a message: a gateway no longer waits to be told which key index is free. The first version
of the filter's loop loaded on the kernel at hand and was refused by the verifier of Linux 6.1, which no test covered.

## A real power cut

The log was at first never synced, and the lab's power cuts keep unsynced writes. On separate machines, a real cut of all
three origins and four of six sites hung 54 open connections. The two surviving sites knew them, but the clients'
routes led to the other four, and sites have no sessions with each other. Sites now offer their copies to gateways, which pass
them on, and a thread syncs the log every second. Syncing before each connection's first reply would close that last second, at the
price of a disk write in every handshake.

## A misleading run

The first lab run with gateway faults reported 476 late resets. The history showed two causes, neither in the
product. The machine was overloaded, and the lab's clients noticed resets seconds after their kernels had stopped
retransmitting. And with overlapping faults, the check started its clock at another gateway's outage.

## Connections that stand still

One of the soaks had one hang among 7,766 cases, with its gateway alive throughout. Its link lost about three packets in
four. The client sent two segments of a request. The first arrived at last, and the second was not seen again in the 45 s
before the client gave up, though its answers to probes showed the gateway that bytes were missing. About 16 more timed out in
each soak, and the check excused them because every copy of their next bytes was lost.

`scenarios/full-link.toml` crowds such cases together, and the lab now records the timer of a client that times out. That gave
four causes. Which of the first two the soak met is not known.

| Cause | Evidence | Now |
| --- | --- | --- |
| A doubled timer outlives the loss that made it | Timers of 48 and 58 s with no expiry since the last progress, mostly just after a late ClientHello. Without timestamps the ACK of a retransmission measures nothing, and Linux ignores nudges until the timer has run out again | Eight nudges go out *before* that ACK, while they still work. Otherwise a reset |
| The client's BBR paces it to one segment every 3 or 4 s | Evenly spaced segments on a clear path, with a short timer and nothing outstanding. It fits BBR's taking the loss for a policer | A reset if bytes are missing. Otherwise still open |
| Bad luck | Up to 95 retransmissions of one segment, all lost | Nudges every 200 ms in place of 600, and a reset |
| The site forgot a silent handshake after 10 s, and dropped the answers to the gateway's later probes | Answers that arrived at a site and drew nothing | The site outlasts the gateway's wait, which ends in a reset |

### How long to wait

The waits chosen here have since given way to [one deadline](stall-deadline.md).

`full-link.toml --policy static`, seed 1, one run each, four at a time on 8 busy cores. The check gave every stall 25 s. The
rows of 4 and 10 s, and the first of 20, unwound timers only on links judged troubled, which missed many.

| Reset after | Hung | Reset | Timed out, excused | Answered at all | On time |
| --- | --- | --- | --- | --- | --- |
| Never | 36 | 1 | 339 | 100.00% | 11.6% |
| 4 s | 0 | 2,019 | 593 | 99.23% | 10.1% |
| 10 s | 0 | 375 | 349 | 99.99% | 11.1% |
| 20 s | 1, paced by BBR | 62 | 336 | 100.00% | 11.0% |
| 20 s, unwinding as now | 0 | 36 | 325 | 100.00% | 11.0% |
| 30 s | 0 | 13 | 305 | 100.00% | 8.0% |
| 20 s, and 65 s from last being in step | 0 | 14 | 318 | 100.00% | 12.7% |

The last row was the choice, run three at a time, and is judged by the final check, which finds 19 hangs in the first row.
The run at 30 s had a reset that came after 5.3 s, under the 4 s rule described below. Three segments had reached the site and were never acknowledged, in the burst
after the flood; why is not known. On six sites that lost from 18 to 88%, with two shifts, 92.7% of moved connections survived with no
resets, 74% at 4 s, 81% at 10 s and 94.2% at 20 s. The final code gave 90.4% with only 11 resets, so unheard timeouts decide that
figure and it is noisy. With 60 sites and 20 s, `overwhelmed.toml` went from 2,498 of 2,498 to
2,497 of 2,503, and from 90.6% on time to 90.8%, in one run each with few rule changes.

I had expected an early reset to help, since a retry has a fresh timer. It does the opposite. A retry has to get a SYN and then a cookie through
with nobody to nudge it, so resetting at 4 s made more timeouts than never resetting. The promise's 5 s therefore cannot hold for every connection
that stalls.

I first chose 20 s. The independent check's `lossy.txt`, whose worst paths deliver 1 to 6%, then lost 48 of 551 cases, against 8 of 664 and 21 of 604
with no resets. Survival is the main promise, so the gateway now uses all the time that it knows the client to have. It then lost 20 of 669.

Until last there was one more rule, aimed at the soak's case: a reset 4 s after a client's last data, if bytes were still missing and it answered
nearly every probe. In `lossy.txt` that ended three connections on paths that were fairly good, one of them while it was retransmitting. Three runs without it had no hang and no
late reset, so it went. If the soak's case comes again, it gets a reset before its timeout, but not within 5 s. One run of `lossy.txt` on the
present code lost 27 of 721, with seven single moves under 95%, and had one timeout that its judge calls a hang.

A gap used to be harmless, but now leads to a reset, and a forged segment need only fall within 32 MB of the right number to make one. So the
gateway keeps probing, and believes a client that names the exact number.

### What remains

Over nine in ten of the excused timeouts are new connections with no byte acknowledged, and most were never heard after their SYN. Only state for each SYN
could reach them.

The paced client hung in three runs, once in each, one of them on the old code. Each time it had sent over 70 KB of requests. It keeps getting answers, and
a gateway cannot tell it from a slow uploader. The lab's clients use the host's congestion control, which was BBR.

It came again in both of the last two runs, at 158 and 316 bytes a second. We considered resetting a request that has trickled for 20 s, and did not build it.
It would have come before those two timeouts. But it would still be later than the promised 5 s, and it would end slow uploads that were going to finish.
Nor can any fixed wait be early enough: one client's 80 s began at 63 s, in its own queue, and the gateway last answered it at about 109 s.
