# The filter

The problem: one C++ source that drops a 900 Mpps flood in XDP, holds 4 million flows and a million rules, switches
rule versions whole 20 times a second, and fits 60 times on one machine. docs/filter.md has today's figures. Numbers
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

What is left is memory. Net costs by kind of frame, with parts of the filter cut out:

| Frames | Whole filter | Without the SYN meter | Without rules |
| --- | --- | --- | --- |
| UDP | 12 ns | 12 | 14 |
| ACK | 225 | 232 | 225 |
| SYN | 371 | 354 | 130 |

One miss costs about 220 ns here, and the mix has two thirds of a miss a packet, so 100 ns is out of reach. No
pre-filter for 4 million flows fits the 1 MiB of cache that a core has to itself. Reading the SYN's meter early, to
overlap its miss, made no difference that could be measured (454 ns against 452, gross). A tag in the sequence number
would remove the ACK's miss, and journal/flow-directory.md weighs that.

## XDP against AF_XDP

Batches win in memory: with prefetching and AVX-512 hashing, the native filter takes about 56 ns a packet, a quarter of
XDP's cost. Inlining the core whole, with prefetching of the benchmark's own frames, took it from 9 to 15 million
packets a second. Moving its prefetches into the parsing loop gained nothing. It stays far from the 50 million that we
aimed at, and its profile is flat.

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
