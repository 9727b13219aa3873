# One deadline on progress

## The problem

Behind links that stay full, connections were reset after 20 s without progress, and not before 65 s after they were last in step
([ending-connections.md](ending-connections.md#how-long-to-wait)). That assumed a client that waits 80 s and began its request
lately. Clients that wait 10 s, requests that queued in the client, and 30 KB requests all break the assumption. A gateway cannot see
a client's timeout, so the only wait that is right for every client is the promised 5 s.

A reset after 4 s had been tried, and lost a quarter of the moved connections. So the work was to fit more tries into that time.

## What limits the tries

| Cause | How we knew | Now |
| --- | --- | --- |
| Linux answers only two bare probes a second | Its rate limit for old ACKs | A probe repeats one byte, which exempts it |
| A client's doublings were undone one at a time | By reading: five of them took a second of the four | Eight nudges go out at once |
| The budget, of 10 probes a second at 1:1000, was far too small | A client lost five copies in 10 s, and was probed once | 100 times as much, times the thread's idle share |
| A link counted as full only from 50% loss | By reckoning: six tries in 10 s then still fail once in 64 | From 20% |
| A lost TLS Finished drew nudges only once a probe had been answered | Of 65 timeouts that were heard, 47 had no answer yet | It is nudged unasked on a full link |
| BBR paces a client to a trickle, which leaves no gap | A segment every 0.8 to 1.7 s on a clear path | A segment without PSH says that more is queued, so the deadline covers it |

What remains is the client's shortest timer: 200 ms and a round trip, or about 13 tries before the deadline. We looked for something faster. A false
SACK or a shrinking "too big" would each draw a retransmission at once, but the first is a lie about data and the second shrinks the client's path MTU for every
connection to the service. Neither was built.

The budget follows idle time because an overloaded gateway loses packets too. It would take its own overload for full links, and probe the more.

## What each step gave

`scenarios/lossy-moves.toml --policy static` was written for this: six sites, the worst losing about 88%, and two shifts of 30%. Each row is one run of seed 1 on three busy
cores. The first rows had six gateways and two runs at a time, which left them short of CPU, so their on time is not comparable.

| Clients wait | Code | Hung | By the strict count | Moved and survived | On time |
| --- | --- | --- | --- | --- | --- |
| 10 s | Before | 213 | 567 | 524 of 630 | 41% |
| 10 s | The deadline, byte probes, bursts, 5 times the budget for probes | 0 | 109 | 652 of 706 | 61% |
| 10 s | 50 times the budget, and a probe every 200 ms in place of 400 | 0 | 68 | 691 of 720 | 62% |
| 80 s | Before | 1 | 1 | 696 of 699 | 54% |
| 80 s | As the second row | 0 | 0 | 727 of 736 | 65% |

With 30 KB requests and half the budget of today, 4,090 connections were reset and 319 of 737 survived. The records showed clients doubling
undisturbed, since flows that were moving had used up the nudges. Now a flow that has just moved gets none, and those nearest their deadline come first.

## Wrong guesses

To tell a trickle from a lossy path, unanswered probes were first counted against a high-water mark. One late answer after earlier losses then
looked like a new loss and restarted the clock, and a reset came after 7.5 s. Only a run of unanswered probes counts now. The deadline went from 4.3 to 4.1 s with it,
to leave room for a long way in and out.

## Longer for a connection that has moved

One deadline for all broke the promise's first half in scenarios that had always kept it, even with the planner at work. The promise itself
tells two kinds apart: those whose site changed must survive, and the rest must be reset. So a flow that has changed sites now waits longer.
This has since [been taken out again](nudging-unasked.md). With 60 sites, one run each; the figures are the moved connections that were lost, and the events under 95%.

| Scenario and seed | 4.1 s | 9 s | 20 s |
| --- | --- | --- | --- |
| `overwhelmed` 42 | 63 of 2,513; 7 | 32 of 3,210; 3 | 10 of 2,852; 0 |
| `overwhelmed` 1 | | 9 of 1,293; 1 | 8 of 2,002; 0 |
| `regional` 1 | 8 of 1,894; 1 | 1 of 1,123; 0 | 1 of 1,654; 0 |
| `faults-handshakes` 1 | 15 of 623; 1 | 6 of 754; 0 | 3 of 837; 0 |
| `faults-five-origins` 1 | 21 of 1,399; 2 | none | none |
| `moves` 42, static | 89 of 2,315; 1 | 67 of 2,314; 1 | 47 of 2,276; 1 |
| Hangs there with a 10 s timeout; with 30 KB | 0; 0 | 16; 1 | 10; 25 |

We had hoped that 9 s would fit inside a 10 s timeout. It does not, since the client's clock starts before the stall shows. So 20 s it is, and static `moves` is
left broken in both halves. The first release lost 10 of 2,208 there, and hung 2.

## What is left with one deadline

With 60 sites at 1:1000, seed 42, one run each on 8 cores, before the last two small changes to whom is nudged. The figures in brackets are the earlier code's, on seed 41.

| Scenario | Hung | By the strict count | Moved and survived | Events under 95% |
| --- | --- | --- | --- | --- |
| `mission` | 0 (1) | 0 (2) | 654 of 654 | 0 |
| `overwhelmed` | 0 | 0 | 2,450 of 2,513 | **7** |
| `mission`, static | 0 (275, in an invalid run) | 11 (327) | | |
| with 10 s; with 30 KB | 0; 0 | 684; 140 | | |
| `moves`, static | 0 (128) | 9 (145) | 2,226 of 2,315 (1,807 of 1,817) | **1** (0) |
| with 10 s; with 30 KB | 0; 0 | 590; 27 | 1,763 of 2,010; 1,828 of 1,965 | 0; **2** |
| `full-link`, static | 0 (458) | 16 (562) | | |
| with 10 s; with 30 KB | **1**; 0 | 1,733; 189 | | |
| `over-cap`, static, which has 10 s | **2** (15) | 153 (43) | | |
| with 30 KB | **12** | 3,070 | | |

**The promise's two halves conflict above about 80% loss.** The lost connections that we read were nudged at the full rate, and lost 10 to 19 copies of one segment in a row. Waiting
longer saves them and hangs impatient clients. On `lossy-moves` with 30 KB requests and links that lose about 90%, the earlier code kept 572 of 585 and hung 8, and this
one kept 397 of 639 and hung none. We first chose the reset, since a keyed request survives it and a client is told in time. Allowing 9 s from when a request is known to have begun would add up to 4 s for some, and was not tried.

**The strict count cannot reach 0.** What it adds are clients that gave up within 5 s of a step forward or of first being heard. Many had spent their time on SYNs, or in their own queue, which a gateway cannot see.

**A few late resets and 15 hangs remain,** of which only one was traced. There the missing segment arrived 0.1 s before the timeout, so the check timed the wait from an ACK that
had shown no gap. The resets that we saw came after 5.3 and 5.8 s.

One version nudged bare handshakes too. Linux keeps that error for `SO_ERROR`, so 44 of 2,800 clients that were slow to check their `connect()` were told that it had failed.
