# Changing the ledger's voters without stopping

## The problem

Two faults had one cause: a voter could not vote until it had read everything that it might be asked about.

- Adding or removing a gateway reshuffled all keys, and every voter read every log first. That was 23 to 32 s of 503 at 560,000
  keys. The reference customer stores a billion.
- With one origin down, a gateway that restarted elsewhere could never finish: its lost votes might have been shared only with
  the dead origin. Half of all keys got 503 until an operator waived the promise.

The second sets the harder bound. An empty disk cannot be refilled with a billion keys in 15 s, so the ledger has to decide claims
*without* that voter's past.

## Options

The costs are by arithmetic, for three origins, against three stored votes a key. Only the last was built.

| Option | Votes stored; asks | Why not |
| --- | --- | --- |
| Two fixed copies in each origin | 6 | No fixed quorums work. Origin C and A2 down leaves {A1, B1, B2}; origin B and A1 down leaves {A2, C1, C2}; they do not meet |
| Two copies, both needed, and a controller that drops a dead one | 6 | Twice the CPU, disk and memory at every seat, for ever. It needs changing voters anyway, and does nothing for an origin with one gateway |
| Three copies in each origin, a majority of majorities | 9 | Three times the cost, and three gateways an origin |
| Five seats, two of them controllers | 5 | The controllers would carry 300,000 keys/s, and a claim would wait for the second nearest seat |
| Drop the dead origin from the voters, once the others have each other's claims | 3 | Chosen |

The last came from asking what the second copy is *for*. While C is away every claim needs both A and B, so each of them already is the
other's copy. All that is missing is the claims that C shared with only one of them before it died. If A and B swap those at once, either can
later stand for the past alone, and the other may come back with anything. Its price is a window: if two of the three stop before that swap,
which follows the first death by one to two seconds, the range waits as it used to. A copy inside the origin would close that window.

With that, a restart, a death, a removal and a retirement are one operation: a new term for the ranges concerned. It is close to Vertical Paxos and
RAMBO, except that a voter says in each vote how much of the past it has. So the controller decides nothing that safety depends on. The
views that each vote carried, the 7 s delay on log positions, the rule that a claim must win within a window, the two-step exit of controllers
and the checks that held changes back all went.

It does need the controllers after a restart, which the old protocol did not. A restarted gateway already waited for them.

## Knowing what was missed

The swap has to be quick at any size, so a voter must know where its gaps are. Owners skip voters that are out of reach, and owners die.

| Option | Why not |
| --- | --- |
| Version vectors over the owners' batches | Not built. A dead owner is a gap for ever, and copied records belong to no owner |
| Checksums over buckets of time | Not built. It needs a shared clock, and a position in the log for each bucket |
| Every voter reads the others' logs, always | Chosen. No timing is assumed, and it also mends missed releases and outcomes |

Plainly done, that is four more records for each key at each voter. Reading a second behind lets the source leave out claims that have an
outcome by then, which makes it two: 176 bytes beside an average answer of 1,600.

Bulk copies would then have echoed. What a new voter copies lands in its log, and its peers would read it all back, with a cold
look-up for each. A flag for "copied" fails, because a voter may say yes to a claim that it first got as a copy. Stamping each record
with its term works, but only if a claim that is asked again in a later term is stamped again. That is `FLAW_NO_RESTAMP`.

The plan had been to move ranges one at a time. But a log cannot be read by key, so 85 ranges would be 85 passes over it. Since nobody waits for
a copy, all ranges from one source go in one pass.

## What the checks found

The model came first, and was wrong twice before it was useful: both times a shortcut that we took to shrink it gave a false
counterexample. With a term for each node and free-running reads it passed 5 million states with no restart at all. It now has 2.1 million for
two terms and two restarts, and 34 million for three terms and one.

**Two lost disks, never at once.** After everything has restarted, a term's claims are known if *all* its nodes are heard, since fewer than a quorum lose disks at
one time. With two restarts Spin broke that. A loses its disk and says yes to Y. It then catches up, so B may lose its disk, and says yes
to Y too. Y has heard everyone, and nobody who had X. The runs that are heard must have overlapped, so a term now names the runs of all nodes
that were up when it opened. The simulation had passed hundreds of seeds with that hole.

The simulation found three faults that the model is too abstract for.

| Seed | What happened | Now |
| --- | --- | --- |
| 4 | A voter that had not yet heard a roster reported having nothing, so the controller gave its keys up for lost | It reports what its disk has, and for which ledger |
| 20, 124 | An outcome reached one voter just as a term closed, and its stamp kept it from the others. They listed the key as lost | A claim that stays open is stamped afresh, which brings the outcome back |
| 14, 256, 383 | A voter heard "lost" before the claim, and then took the claim's note for old news | A missing note is news |

To see how sharp it is, we broke the product and ran seeds from 0.

| Broken on purpose | First failing seed |
| --- | --- |
| Earlier terms are ignored | 0 |
| A reader relies on a voter that is still in an earlier term | 0 |
| A restarted voter counts as the member that it was | 1 |
| A reader counts a log before it has reached the end | 39 |
| A claim that is asked again keeps its stamp | 47, as a wrong list |
| A place in a lost part of a log is believed | None of 300. `book_test.cpp` scripts it |
| A repeat ignores open attempts at other origins | None of 300. Likewise |

Unbroken, it passes seeds 0 to 1,259.

## Pacing

The mesh's streams ignore loss on purpose, and keep up to 2.5 round trips in flight, so a bulk copy would fill any queue on its path. One page for each round
trip would be gentle, but 4 MB/s between continents is less than a seat writes. So the reader names a rate, and steers it by the pages' one-way delay. That
delay includes both voters' queues, so one signal guards the link, the disks and the threads. There is no slow start: doubling for one pull would queue a quarter
of a second.

The first rule halved the rate whenever three pages in a row took 15 ms more than the quickest. On a shared disk every sync took that long, whatever we
copied, and 2.5 million keys had not moved after four minutes. Each pull starts with none of our pages in the queue, so the delay that *grows during a pull* is ours.
The rate now falls in proportion to that, and halves only for a standing 60 ms. The least rate also went from 0.25 to 1 MB/s; we did not measure the two apart. A million keys then moved in 31 s, on the same busy machine.

## Lost outcomes

To be listed, a key must be somewhere in a form that a gateway can read. Keeping notes in memory until a claim has been open for some seconds would cost
no disk, and fail exactly when every voter loses power. So each claim carries one: about 75 bytes with a UUID. A note is a blob, so it goes with the answers, long before its key.

For an application that knows its keys, the first idea was to send the repeat under the lost claim. But that claim may never have won, or its
gateway may come back and release it, and then a third try runs at another origin. The repeat is therefore a claim of its own, which voters let stand beside open attempts of the same origin.

## Results

`scenarios/upkeep.toml` with 6 sites, on 3 cores that the gateways filled for 96 s: 97.8% on time, four requests refused, and all five promises kept.

`bench-ledger 5000 --upkeep 2000000`, with two gateways an origin, all on 3 shared cores and one busy disk. No request was refused.

| Change | Longest wait | Copying took |
| --- | --- | --- |
| None | 78 ms | |
| A gateway is removed | 293 ms | 31 s |
| It is added again, empty | 325 ms | 82 s |
| An origin dies | 112 ms | 1.4 s |
| A gateway elsewhere restarts meanwhile | 518 ms | 2 s |
| The same, with an empty disk | 581 ms | 44 s |
| The origin returns | 264 ms | 56 s |

Nothing in a change waits for the copy, so only the last column should grow with the ledger. 50 million keys have not been tried.
