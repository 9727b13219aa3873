# The filter

The problem: one C++ source that drops a 900 Mpps flood in XDP, holds 4 million flows and a million rules, switches
rule versions whole 20 times a second, and fits 60 times on one machine. [A later page](../../measurements/figures-by-part.md#the-filter) has the final figures. Numbers
here are from a 32-core virtual machine under a load of 20 to 100 unless they say otherwise, so trust only large
differences.

## Rule tables

| Option | Verdict |
| --- | --- |
| The kernel's `LPM_TRIE` | Built, in the benchmark's peer, which takes five times as long in all. It has no way to switch versions |
| DIR-24-8 | Not built. 192 MiB a copy, and its second level makes capacity depend on the mix of prefixes, so a controller could not know what fits |
| A copy-on-write radix tree | Not built. The same trouble with capacity, and freeing a node needs to know when XDP has left it |
| One hash table whose entries carry the versions that see them | Not built. Replacing a whole set needs room for both anyway |
| Two whole copies of a hash table of prefixes, behind a summary of lengths | Chosen |

A hash table's capacity is a count, whatever the prefixes. Its weakness is a probe for each of 33 lengths, which the
summary removes: one cell says which lengths can cover a source. A summary is only ever too generous, so a removal
leaves it alone, and it is rebuilt once half the table's room has been removed. That needs no reference counts.

The writer never learns when packets have left the old side. It does not need to: a lookup rereads the commit count
at its end and starts again if that changed, and the verifier makes any torn read harmless. With that reread taken
out, `NoPacketSeesHalfAVersion` failed within 13 ms natively and 81 ms in the kernel, so the test has teeth. After a
commit the idle side catches up by copying the changed cache lines, so no change is interpreted twice.

Tables first had their full size from the start. 10,000 addresses then lay on thousands of pages, and a mostly
blocked flood cost 163 ns against xdp-filter's 65. Now a side uses only as much of its tables as its rules need. With
the changes under "The compiler" below, that gave 73 ns against 72.

## Flows

Plain probing of four lines had left 11 of 4 million flows without a slot, and the obvious mend was a cuckoo table.
It was not built. It reads two lines for every miss, and a flood is all misses. It also moves entries under its
readers. Instead an entry that finds its line full goes on along its own probe sequence, and leaves a count in each
line that it passed. A miss nearly always stops at one line, and nothing ever moves. Rule prefixes use the same code.

The second segment of a TLS hello can arrive before the daemon has added the flow. So the filter itself notes each
valid cookie in a small table, and lets through segments of that flow with the same acknowledgement number.

## The verifier that we did not have

The first program loaded at the first try, in 5,074 verified instructions. That was too good: this kernel's verifier
is much newer than Debian 12's. Under QEMU with Debian's 6.1, the same object was refused after a million
instructions. No test would ever have shown it.

| Version | On Linux 6.1 |
| --- | --- |
| As first written | refused: 1,000,001 instructions |
| Parsed fields kept in memory, and the whole prefix search in one global function | refused: "sequence of 8193 jumps is too complex" |
| One global function call for each prefix length | loads: 316,286 instructions, and 275,828 after later changes |

`scripts/test-filter-on-kernel` came out of this.

## The compiler

The first benchmark gave 366 ns a packet, 3.4 times the peer. The guess was cache misses. The disassembly showed two
other things.

- `packed` headers were read one byte at a time, because clang's BPF target assumes that it must.
- The parser's result had been split into more values than BPF has registers, and every early return was preceded by
  about ten stores to the stack. Forcing the struct to stay in memory removed them.

These processors also guard every return against speculation, so we took calls off the common paths. The frame's
length is asked for only when the IP length passes the first buffer, and the clock is read once a tick, behind
`bpf_jiffies64`, which the kernel inlines. Together that gave 256 ns and 5.5 times, and a bare SYN answer went from
101 to 50 ns. The changes went in together, so their shares are not known.

What was left then was memory. Net costs by kind of frame, with parts of the filter cut out:

| Frames | Whole filter | Without the SYN meter | Without rules |
| --- | --- | --- | --- |
| UDP | 12 ns | 12 | 14 |
| ACK | 225 | 232 | 225 |
| SYN | 371 | 354 | 130 |

One miss costs about 220 ns here, and the mix has two thirds of a miss a packet, so 100 ns seemed out of reach. No
pre-filter for 4 million flows fits the 1 MiB of cache that a core has to itself. Reading the SYN's meter early, to
overlap its miss, made no difference that could be measured (454 ns against 452, gross). A tag in the sequence number
would remove the ACK's miss, and journal/decisions/flows/flow-directory.md weighs that.

## Smaller tables in front

The second attempt on 100 ns began with the question of how much cache there really is. A chain of dependent reads, on
the loaded machine:

| Table, MB | 1 | 2 | 4 | 8 | 64 |
| --- | --- | --- | --- | --- | --- |
| ns a read | 9 to 15 | 13 to 32 | 55 to 119 | 135 to 155 | 177 to 206 |

So a core keeps 2 to 4 MB of the shared 32, and huge pages changed nothing. A million rules and 4 million flows do not go
below a few megabytes each, and all that was left was to come near that.

| Option | Result |
| --- | --- |
| An atlas: two bits for each /24, with the ruling itself | Chosen. 4 MB in place of two 4 MB summaries and, for one SYN in seven, a line of the prefix table. A flood of SYNs alone went from 291 to 193 ns on an 8-core machine |
| A 32-bit Bloom sketch for each line of flows | Chosen. 3.6 MB in place of 57. ACKs alone went from 294 to 139 ns in the same run |
| Half of each: one bit for a /24, four for a flow | Not built. By estimate, the second reads that it adds cost what it saves |
| Starting the read before parsing, without branches | Built and dropped. 139 to 159 ns against 133 to 155 without, in six runs each |
| Dropping an ACK whose number names no live gateway | Not built. The number drifts out of its cookie's bits in a long download, and an attacker can choose it |
| A cheaper MAC than SipHash-1-3 | Not tried. It is about 160 instructions, a small part of one miss |

The mix gained far less than its parts: 207 to 177 ns in that run. Our reading is that the two tables share the cache, and each
line is wanted less often. In the first comparison, under a load of 40, it gained nothing at all (144 against 147 ns).

The atlas has one copy, since two would double what the cache must hold. The first plan kept it valid throughout, by
marking the cells of a version as "look further" before the commit and settling them after. It is simpler to switch it off
in the word that commits, mend it, and switch it on. Packets take the old way meanwhile. With the check for an overtaking
commit taken out, `NoPacketSeesOneHalfDrawn` failed within 35 ms natively and 169 ms in the kernel.

On the idle 32-core machine, in turns with the version before, the mix went from 129 to 158 ns down to 106 to 132. The price is at the writer:
loading a million rules went from 0.07 to 0.17 s, and changes from 10 to 5.4 million a second.

The lookup in 10,000 addresses lost to a mostly blocked flood for two reasons: a read of the summary before the entry, and a
branch on which of seven slots holds it. Single addresses now skip the summary, and the slots are compared with masks. On
the idle machine that took 90% blocked from 46 to 18 ns, and 10% blocked from 14 up to 22. We took the trade because the
worst case halved. Changes to single addresses also stopped soiling the summary, and so no longer cause rebuilds.

The first run on the idle machine gave no figure, since the benchmark's own program did not load on its Linux 6.18.
Under emulation 6.1, 6.12, 6.18 and 7.1 all refused it, and accepted the real filter from the same source. They had lost
count of the loop that repeats an overtaken lookup. That loop is now out of line, and flat.

## The roofline, and why 100 ns is out of reach

The third attempt measured the bound before building anything. All figures are from idle 8-core virtual machines on shared hosts.
`bench-filter roofline` repeats the first table. It has two machines' results, side by side.

| Table | 16 KiB | 512 KiB | 2 MiB | 7.5 MiB, as the atlas and sketches |
| --- | --- | --- | --- | --- |
| ns a read in a chain, in a BPF map | 1.8, 1.6 | 7.5, 5.7 | 132, 16 | 179, 43 |
| The same on huge pages | 1.8, 1.6 | 8.0, 5.9 | 163, 16 | 181, 28 |
| Net ns a frame of the mix, for an XDP program that only reads one word for each TCP frame | 7, 7 | 24, 6 | 52, 28 | 78, 52 |

On a busy host, the shared cache is of no use to us at all: past the core's own 1 MiB, a read goes to memory. Huge pages help only where it does not, and the kernel
gives BPF maps none.

Then each idea was given its best case. A temporary mask folded a table into less memory, which gives wrong answers at the right cost, as if it had been compressed for free.
Each figure is the mean of four runs on two machines, of the median of seven turns. Runs differ by up to 50 ns, and the peer took 1,190 to 1,420.

| The filter | Net ns | Gain by itself |
| --- | --- | --- |
| As it was | 210 | |
| SYN meters in 8 KB. All rows below have this too | 200 | 10 |
| A 2 MB atlas, as with one bit for a /24 | 198 | 2 |
| Atlas and sketches in 2 MB each | 203 | none |
| In 1 MB each | 193 | 7 |
| In 512 KB each | 171 | 29 |
| No second reads, as with a perfect atlas and perfect sketches | 185 | 15 |
| Sketches in 16 KB, as with a free test that turns every forged ACK away | 172 | 28 |
| The atlas in 16 KB | 136 | 64 |
| Both in 16 KB | 94 | 106 |
| The same, with no second reads | 74 | 126 |

So the filter's instructions cost 74 ns, and one read for each TCP frame at least 52 more. **The roofline is about 125 to 150 ns, and the target is met only if both tables fit
the first-level cache.** They cannot. Saying which of 16 million /24s hold one of a million random rules takes about 0.7 MB, and a filter that turns away half of the
strangers among 4 million flows takes 0.5 MB. A front filter of 16 KB would have one bit for every 8 rules or 30 flows, and so say "maybe" to nearly all. Ten times the peer is 120 to 140 ns,
which is the roofline itself.

What was left was to hide the miss. These were built as switches in one program and timed in turns, four times:

| Change | Net ns | Kept |
| --- | --- | --- |
| Reading the atlas last, after the answer is written, so that the miss overlaps the next frame | 6 to 11 less | No. It would have to undo an answer for a rule with conditions, and for a capture |
| Computing the cookie before the read | 2 less to 9 more | No |
| Metering a sample of SYNs, against metering all in the [new table](budgets.md#meters) | 2 to 33 less | Yes. It pays for that table, and no more |
| No meter at all, as a bound | 5 to 28 less | |

In five alternating runs on one machine, the median went from 224 ns and 5.3 times to 215 ns and 6.0 times, which is within the noise.

Our reading is that a processor runs only a few hundred instructions past a load that is waiting, wherever that load stands. A prefetch would not wait, but BPF has none, and XDP never sees the next
frame. The native filter has both, and takes about 50 ns. Two things might help on real hardware, and cannot show in this benchmark: a shared cache that is ours, as on the 32-core machine, where
two runs of five were under 100 ns; and laying out the sketches by the card's receive hash, so that each core reads only its part.

## Batches, again

| Step, on the loaded machine | ns a packet |
| --- | --- |
| Before | 55 |
| The atlas and sketches; frames sorted by their likely path before parsing; SYNs paid for in advance; 128 to a batch | 46 |
| Results written by field, since copying a whole struct stalled on store forwarding; recent handshakes prefetched; a shorter checksum fold | 34 to 40 |
| Null checks assumed away, and prefetches in loops of their own | 29 to 33 |

Batches of 64 were 3 ns slower, and 256 no faster. What remains is spread evenly over the stages. Parsing and answering 16 frames
at a time in vectors might reach 50 million, but would be a second copy of the filter's logic, so it was not built.

On the idle 32-core machine the gain was much smaller, from 15 to 17 million a second on a core, and from 280 to 360 million on all. Switching speculative store bypass off
for our own process reproduced that speed (63 ns against 38), so we guessed that its host does so, and that the lists of
places were to blame, being stores whose address waits for a load. Bit masks in registers were then built in their place, and
were no faster either way (47 and 60 ns against 48 and 54). The cause is not known.

## XDP against AF_XDP

Batches win in memory: with prefetching and AVX-512 hashing, the native filter first took about 56 ns a packet, a quarter of
XDP's cost. Inlining the core whole, with prefetching of the benchmark's own frames, took it from 9 to 15 million
packets a second. Moving its prefetches into the parsing loop gained nothing.

On a TAP device, though, AF_XDP must copy each frame to user space and each answer back. It took 1.3 to 1.7 times
XDP's processor time. A card with zero-copy AF_XDP could reverse that, and we had none to try.

XDP stays for that figure and for two other reasons. It goes on shielding the host and passing BGP while the daemon
is dead, and it needs no polling core at each of 60 sites. The loser is in experiments/af_xdp.

## Reflection, and the forged client

A limit on answers to one network stops reflection, and also lets an attacker lock out any client by forging its
address. The one thing that tells the real SYN from the forged ones is that it comes again, unchanged, a second later.
So dropped SYNs are noted, and repeats draw on a second allowance. A young note is not overwritten: in a flood the
chance of being noted then falls in proportion to the rate, where overwriting would make it fall exponentially. An
attacker who repeats SYNs defeats this, and we know no stateless answer to that.

Fixed limits on each source leave a gap: a few bots with real connections, each within its limit, fill the queue to
the daemon, and a full queue drops everyone alike. So the limit tightens while the queue stands. In the test, 20 bots
offer five times what the daemon carries, and after two seconds a light client loses nothing.

## A dead daemon, and a new one

A `bpf_link` would detach the filter when its daemon dies, and leave the host bare in a flood. So the program is
attached by netlink and stays, with a deadline that the daemon keeps moving. A successor brings its own maps and swaps
the program. Passing maps on was the first plan, and was dropped because it makes their layout a stored format. The
price is `CAP_SYS_ADMIN`, which the kernel wants before it will say whose program is attached.

## Smaller mistakes

- `[[gnu::flatten]]` inlines only one level in clang, and BPF cannot return a struct. The build raises the inlining thresholds instead.
- libbpf refuses an options struct whose *padding* is not zero, which `= {.sz = ...}` does not promise in C++.
- ccache does not see what `#embed` reads, and served an old XDP object. A verifier log that stayed the same through two
  changes gave it away. Files are now embedded with `.incbin`.
- The fuzzer's first input, the empty one, found a pointer formed past a frame's end. The verifier demands that form,
  and C++ forbids it, so that one check is written both ways. It then ran 12.7 million inputs clean.

## Options that real paths bring

**Window scale.** The cookie rounded the scale down to at most 10, which seemed to cost only a little speed. But the gateway then sees a
sixteenth of a scale-14 client's window, 4 KB, and the client never grows a window that is not being filled. The bits were there all along: one of the four MSS
values, 1,440, was above what the tunnel carries. Coding MSS and scale together gives every scale from 2 to 14 at the full MSS, with the same 21 bits of MAC.
Declining large scales would also have ended the stall, but caps those clients at 64 KB a round trip.

**A raised MSS.** Some routers set the MSS of a SYN-ACK instead of lowering it, and the client's segments then did not fit the tunnel. Answering "too big"
relies on ICMP getting through the same router. So the site cuts such a segment in two, after checking its checksum, which the pieces would otherwise launder.
