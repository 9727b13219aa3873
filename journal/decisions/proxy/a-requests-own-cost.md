# What the proxy itself spends on a request

## The problem

A keyed request, with its tunnel and claim, should cost at most 1.25 times what nginx alone spends. So TLS, HTTP and hiding must come well under nginx.

## Measuring on a noisy machine

The same program's CPU time drifted by up to half from one minute to the next, which is more than most changes gain. Three ways around that worked:

- Run both variants on one core at the same time, and compare thread times. On two cores, a change that gained 15% showed as a loss of 15%.
- In one program, let the variants take turns of a few milliseconds.
- In a profile, divide by the samples in the kernel, whose work a change in user space leaves alone.

## The profile

On 12,000 cold connections, no function of the proxy was above 1%. Its time goes to cache misses, since a request sleeps for 110 ms while its key is
claimed. The two large items were the allocator, at a sixth of the old worker, and the handshakes of one request in 23.

| Change | What it gained by itself |
| --- | --- |
| [Keys in place of OpenSSL's session](../tls/tls-records.md) | 5.6 µs a request in memory, and 6% of the worker |
| AES-128 with SHA-256 | 25 µs a handshake |
| tcmalloc in shards | See below |
| Hiding by bit masks | 1.7 times the speed on long answers, and a sixth off a 600 B one |
| Reads of 33 KB, TLS writes of 64 KB, one `Date` a second, no `printf` for addresses | Not measured singly. The last two were under 1% of the profile |

## The allocator

| In a shard, on cold connections | Its share of the samples |
| --- | --- |
| glibc | 9.4% |
| glibc with `tcache_count=4096` | 6.3% |
| mimalloc 2.0 | 6 to 7%. Large pages changed nothing |
| tcmalloc, from gperftools | 3.5%, for 4 MB more a process |

mimalloc was the first guess, and its time was in `operator new` itself. The likely cause is that it uses up a page's free list before it reuses a block, so most blocks
are cold. tcmalloc hands out the block that was freed last. Against its time in the kernel, a shard then took 8%, 8% and 19% less in three pairs of runs.

It is preloaded into shards, and not linked into the program, because controllers give memory back through glibc's `malloc_trim`.

tcmalloc keeps large blocks that glibc unmaps. Twelve archives whose windows took turns within the budget of 256 MiB therefore left a shard at 427 MB. A shard now gives its free pages back
whenever decoders have freed 32 MiB. `TCMALLOC_AGGRESSIVE_DECOMMIT` was not tried, since every large body would pay for it in page faults.

## Hiding

The search tested 16 places at once, with one unaligned load and comparison for each byte that a place looks at.

| Option | Against the old search |
| --- | --- |
| Also demand an address's third separator, which rules out dates | No gain seen: the extra comparisons cost what they saved |
| That, with 32 places and AVX2 | 1.15 times, at 130 instructions a step |
| Classify 64 bytes once into bit masks, and shift those | 1.7 times. Chosen |
| That, with a second copy for AVX2 | 1.8 times, not worth the dispatch |

## What is left

In a shard at 3,300 keyed requests a second, on the kernel's TCP, half of the time is in the kernel. OpenSSL has 15%, most of it handshakes, and the proxy's
own code 10%. The read that checks a pooled connection before its reuse stays: without it, more requests would have an unknown outcome.

## A second pass, with TCP in user space

These figures are from a busy Intel Xeon virtual machine. One shard had one core, 8,000 connections and 3,500 keyed requests a second, and took 160 µs for each.

| Part of the profile | µs | What could remove it |
| --- | --- | --- |
| Handshakes | 29 | [A handshake of our own](../tls/quick-handshakes.md) halves it |
| Sending and receiving the mesh's datagrams | 15 | Larger batches, or AF_XDP |
| System calls on the application's socket | 12 | Little: most is one `send`, which also delivers and wakes |
| The ledger's hashes, cipher and compression | 15 | Only another stored form |
| The ciphers of TLS and the mesh | 10 | A quicker library |
| All the rest, with no function of ours above 1.4% | 79 | |

So with OpenSSL, UDP sockets and today's stored form, a shard at this load cannot go far below 75 µs, even if our own code were free.

| Change | What it gained by itself |
| --- | --- |
| The heap on huge pages | 161 µs to 155 and 160. Against the samples in libcrypto, our code took 10% less and tcmalloc 23%. An idle connection stayed the same |
| Looking for base64 64 bytes at a time | Hiding went from 309, 324 and 295 MB/s to 585, 577 and 572 |
| Copies of the search for AVX2 and AVX-512 | A 600 B answer went from 3.8, 3.9 and 4.2 µs to 3.0, 3.3 and 2.9. The search fell from 17% of `bench-hiding` to 10% |
| Splitting base64 words only near a likely group, or at a part's end | Splitting was 14% of that profile, but timings showed no gain beyond their noise |
| [Closes and long answers on the fast path](../flows/tcp-in-user-space.md) | See there |
| Flows' states in nodes, not in a flat table | An idle connection went from 1,941 B to 1,814, with 37,500 of them. A lookup follows one more pointer |
| No trace key unless it is needed, `SO_LINGER` only when it changes, and checksums by words | Not measured singly. Each was under 1% of the profile, and checksums 6% with answers of 16 KB |
| Waking connections 256 a turn after a reload or a change of conditions | Not measured. It bounds a pause, and saves no CPU |

We had meant to build a request path that allocates nothing. But tcmalloc was only 4% of the profile, spread over dozens of callers, so it was not built.

## The whole, before and after

Three alternating runs of each on a 32-core AMD EPYC virtual machine. First `bench-gateway --only cost,small,idle --seconds 1`, to see what merging the fixes had cost:

| | `69bbb6f` | Merged, `cdcda87e` |
| --- | --- | --- |
| The most carried on 4 cores, a second | 20,937, 20,891, 18,912 | 12,000 each time, which is the ladder's first step |
| CPU a keyed request there, times nginx | 2.18, 2.10, 2.37 | 3.06, 3.02, 3.30 |
| `small`, times wireguard-go and HAProxy | 2.65, 2.62, 2.59 | 2.20, 2.22, 2.19 |
| `idle`, KB | 1.67, 1.63, 1.68 | 2.03, 2.04, 2.03 |

Then after this pass, with [one cipher](../mesh/one-aead.md) and [batching](../mesh/batching-by-round-trip.md). The parts ran side by side, which makes nginx dearer too, so the two tables do not compare. The ladder was not run again.

| | `69bbb6f` | `a5315db9` |
| --- | --- | --- |
| A keyed request with voters, times nginx: `origin` on 2 cores at 9,000 a second, 20,000 connections, 4 sites | 1.86, 1.87, 1.78 | 1.22, 1.17, 1.10 |
| The shard's part, µs | 143, 150, 143 | 111, 114, 110 |
| Median wait, ms | 117 | 126 |
| Answers of 16 KB, times HAProxy alone | 0.31, 0.30, 0.28 | 0.47, 0.50, 0.51 |
| `small` | 2.64, 2.49, 2.55 | 2.39, 2.33, 2.01 |
| `idle`, KB | 1.40, 1.39, 1.40 | 1.90, 1.84, 1.89 |

## A third pass

On a busy AMD EPYC virtual machine, one shard at 6,000 keyed requests a second took about 100 µs for each. Our own code had 40, the kernel 27, handshakes 18, the C library and tcmalloc 13, and the ledger's hashes and compression 7.
No function of ours had over 2. A request makes about 100 allocations, which cost 5.5 µs together.

| Change | What it gained by itself |
| --- | --- |
| [Closing first on the fast path](../admission/shedding-cheaply.md), and [fewer batches for two voters](../mesh/batching-by-round-trip.md#only-one-voter-is-waited-for) | See there |
| Handshakes gather for up to 10 ms, while their connections wait for the directory | Against the samples in our own code, OpenSSL took 11% less, or 2 µs a request. With 20 ms it was 15%. A handshake takes 175 µs in a loop and over 400 in a shard, so we had hoped for a third |
| The program's code on huge pages, by `MADV_COLLAPSE` | Nothing: 110.2, 110.2 and 110.6 µs became 110.7, 110.9 and 112.1, side by side on one core. A first probe had shown 1 to 7%, but its cores were overloaded. It is in `experiments/huge_code` |
| Shared server names and fingerprints, and pointers for TLS's two buffers | `TlsLayer` went from 424 B to 320. IPv6 and HTTP/2 added to other objects meanwhile |
| One coroutine frame for an idle connection, not three, and a stream's rare fields apart | An idle connection went from 1,763 B to 1,630, with 30,000 of them |
| Lists for two deques in hiding, which allocated while empty | Four allocations an answer. Not measured |

A handshake in a loop is 63 µs of X25519, 21 of signing, 37 of key derivation through OpenSSL's providers, 15 of printing the key log and 15 for the ticket. A provider of our own could remove most of the third and fourth.
It was not built, for the reason in [quick-handshakes.md](../tls/quick-handshakes.md).

Holding a request's bare ACK for its answer was not built either. It would help the benchmark, whose application answers at once, but an earlier probe in the lab saved only 4% of the datagrams.
And each client's round trip would seem 110 ms longer, which slows its recovery after a route has moved.

## The benchmark

- Its clients use the lab's TLS, whose handshake is far cheaper than OpenSSL's client, and a run says when they offered less than was due.
- Steps of 26% could not tell 85% of linear from 100%, so a ladder now narrows to 6%.
- One overloaded step left nginx without ports for the next, until its namespace reused them.
- Sixty idle sites took two of eight cores, and their control traffic a large part of a one-core gateway. So a small machine gets its part of the sites. The fixed cost of supervisor and
  voters still weighs far more on one core than on eighteen, which makes the small form pessimistic.
