# IPv6 in the filter

The filter assumed 32-bit addresses in its flow entries, its prefix keys, its atlas and its cookie. The aim was to write the logic once, to
keep IPv4 within 3% of its time, and to keep IPv6 within 1.5 times that on a million rules. `bench-filter families` measures the last.

## One address type outside, two inside

Outside the filter every address is 128 bits, with IPv4 mapped. A flow grew from 12 bytes to 40, and 96 files kept compiling with a
few dozen edits. Templates there would have doubled the gateway's tables for a saving of some 28 bytes a copy. The filter counts
nanoseconds, so its three stages are templates over `uint32_t` and `Address`.

An IPv6 flow's entry is 63 bits of a keyed hash, in the same table. Exact keys would have tripled the table for every mesh. The price is a shared entry
for one new flow in 2 million million at 4 million flows, or once in five years at each site at 13,000 connections a second. This is calculated.

## Rules

| Option | Why not |
| --- | --- |
| The kernel's trie | It has no atomic versions, and was already the slow peer for IPv4 |
| A hash of the prefix as its key in the present table | Keys have 33 bits, so a million rules would have about 58 collisions, and each is a wrong verdict |
| A second copy of the IPv4 machinery for the first 32 bits | All of IPv6 lies in a few thousand /24s, so an atlas says "mixed" everywhere |
| A binary search on lengths | Seven dependent misses |

Chosen: a table of names gives each IPv6 prefix a stable number, and that is its key in the present prefix table. Details, counts,
precedence and the swap of sides are then the same code. A Bloom filter says which lengths to try.

These figures are from a machine with a load of 40 to 110 on 32 cores, where IPv4 took 140 to 200 ns. Two runs of one program differed by up to 0.3 in the ratio, so only the first gain is
sure from them. The others were judged by where `perf` put its samples.

| Step | IPv6 over IPv4, mission mix | What it showed |
| --- | --- | --- |
| Three functions for the stages, and a call for the sieve | 1.9 and 2.2 | A dropped UDP frame took 60 ns against 20. A call costs about 10 ns with Safe RET |
| All inline, and a name holds its plain ruling | 1.6 | UDP 35 ns against 30, an ACK 180 against 157, a SYN 497 against 240 |
| A smaller table for lengths below /48 | 1.6 | No gain: it did not stay in the caches |
| A second mark for each prefix, in that small table | 1.9 | A loss: it swapped one miss for another |
| That mark in the line already read, and an early read to overlap two misses | 1.9 | The misses did not overlap, against our guess |
| All tiers within a /32 in one line, with a line for each /48 once that is crowded | 1.5 | One miss in the sieve, and one in the names for the 13% that are blocked |

The last row is 1.52 and 1.53 in two runs, and is still not sure. In the first, SYNs alone took 315 ns against 108, and `perf` had twice as many samples in IPv6 as in IPv4.

IPv4 before and after, by `bench-filter programs` in turns, at a load of 80 to 150 and with 96-byte slots in both. The noise is several times the 3% that was to be shown.

| ns a frame | Before | After |
| --- | --- | --- |
| The mission's mix | 152, 201, 171, 188 | 205, 202, 183, 181 |
| The kernel's trie and hash map in the same runs, whose code did not change | 903, 1,227, 1,201, 1,339 | 1,188, 1,207, 1,194, 1,153 |
| SYNs, without rules | 100, 80, 89, 97 | 92, 97, 94, 97 |

## The verifier

Linux 7.3 loaded every version, and 6.1 refused two. It allows 512 bytes of stack over all the calls under way, each rounded up to 32, and the first version needed 608.
IPv6's inspection now lies in the processor's counters. It also took a 32-bit loop counter that had been spilled for an infinite loop. A tail call would have given IPv6 a budget
of its own, but the kernel empties a table of programs when the daemon dies, and the filter must then go on passing neighbour discovery.
On 6.1 the program now takes 714,000 of a million instructions, where it took 397,000, and its deepest chain 480 bytes.

## Limits under rotation

A meter for each /64 alone limits nobody who has a /48. A meter for each /32 alone lets one bot lock out a mobile carrier. So a packet is charged to its /64, /48 and /32, at 1, 4 and
16 times the rate, the narrowest first. Forged SYNs could then lock out a whole provider for 64,000 packets a second, and most IPv6 clients
are at a few hundred providers. So regulars skip the /32's meters. The factors are judgement, and were not tuned.

## Memory

The names and the sieve take 92 MiB at the default capacity. They are made only in a mesh with an IPv6 prefix, and a site that gains one by a reload restarts itself.
Until then it serves no IPv6, since it could enforce no rule on it.
