# The planner's limits are constraints

## The problem

Each site short of a limit cost 1, "all requests late", and a network without a route cost 2. Both looked
prohibitive. But harm at one site costs `h (1 + 10 h)`, up to 11, so a lone site at 1.5 times its capacity was cheaper
withdrawn than serving. The forecast then summed misses over sites, found no clients at any, and promised 0% late.

## What changed

A larger price would only move the overload at which it is outbid, and would heat the annealer, whose temperature is a share of the cost.
So a move that goes further past any limit, or takes a network's last route in any world, is not taken. A move that
lessens a breach is always taken, since failures and pins can start a search outside the limits.

Two more ways to the same outage were outside the search:

- A site could fail during the second that a plan takes. Such a plan is now dropped.
- With no transit left, the planner still rested for up to 15 s before announcing what it had held back.

## Two vendors' damping

RFC 7196 lists the defaults. Junos suppresses at 3,000 and not 2,000, but charges 1,000 for a re-announcement. Two
withdrawals and returns, which we allowed, make 4,000 there. Barring the return until the penalty decays would set this limit against
"every network keeps a route", so a withdrawal must leave room for its own return.

The first version also charged a link's very first announcement, since history starts with everything withdrawn.
A router charges only for a route that it remembers.

## What it costs

Mean on time in `seawall-lab model`, seeds 101 to 112. Any change reshuffles the search, so a difference has a standard error of about 0.2.

| | `mission` | `regional` |
| --- | --- | --- |
| Limits as prices, Cisco's damping only | 98.32 | 96.22 |
| **Constraints, and both vendors** | 98.11 | 96.10 |
| The same, with no room kept for the return | 97.83 (seeds 101 to 106, where the rows above have 98.25 and 98.02) | 96.35 |
| Constraints, Cisco's damping only | 98.10 (those six seeds) | 96.03 (those six, where the first row has 96.04) |

Keeping room for the return costs nothing that these runs can show, so it stays. Switching off the rule on last routes changed no score in twelve runs.
The cascade of withdrawals at first stuck on a link that a limit protected, and now passes over it.
