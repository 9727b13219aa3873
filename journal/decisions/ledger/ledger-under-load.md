# The ledger under load: fresh pages, and 500 owners

All runs are on 8-core virtual machines, which differ in speed by a fifth or so. Each figure is one run.

## A voter with answers

A voter did 667,500 keys a second without answers and 250,300 with them. We had suspected the disk and the senders. `dd` with a sync wrote 1.0 to 1.4 GB/s, three times
the need, and the senders were 14% busy. The voter's thread was 89% busy, and a third of that was the kernel handing it fresh pages.

A commit took all that had arrived. Once the voter was behind, that was up to 250 MB, in buffers that were allocated and grown for the occasion. So it was slowest
when it was behind: offered 400,000 keys a second, it carried 166,000. A first touch costs about 3 µs a page here, because the host takes back what the guest frees.

The roofline for a key of 1,150 bytes, from the profiles:

| | µs | Limits one voter to |
| --- | --- | --- |
| The voter's thread: about 10 cache misses, three copies, two checksums | 1.5 to 2 | 550,000 a second |
| The disk, with the records written twice | 1.1 | 900,000 |
| The network thread: 0.85 packets, with receive offload; without | 1.7; 3 | 590,000; 330,000 |
| Archiving and merging | 0.5 | |

So the goals of 2 µs and a million keys are out of reach with answers, on any one of these counts.

| Change | Offered | Carried | µs a key | |
| --- | --- | --- | --- | --- |
| None | 400,000 | 166,000 | 8.1 | |
| Commits of at most 4 MiB, from buffers that are used again | 400,000 | 321,000 | 5.3 | |
| Memtables made ready in the background, XXH3 with wide vectors, no filters prefetched for an outcome | 500,000 | 347,000 | 5.1 | |
| Huge pages for the open keys; a stream keeps its buffer; batches of 32 and not 500 | 450,000 | 310,000 | 4.8 | The open keys stayed at a fifth of the thread. We had blamed the TLB |
| The same for 15 minutes | 330,000 | 330,000 | 4.5 | But p99 was 3.8 s: the thread was 70% busy and waited for the disk the rest |
| Writing a commit while the next is made; 4 ms between large commits | 310,000 | 310,000 | 5.05 | For 15 minutes. p99 was 68 ms |

The last row also has the mesh's lanes, which cost receive offload, so the overlap's own gain in rate was not measured. The network thread is now the limit.
A later run of 150 s, behind the shards' own voter lane, took 5.25 µs. Lighter loads got dearer: 9.0 µs a key at 100,000 a second against 7.2, and 3.5 without answers against 2.3. The benchmark
changed with the mesh, from 5 senders of large batches to 20 owners of small ones, so we cannot say how much is the lost offload.
Only a backlog turns the overlap on, so a lightly loaded voter has no second thread in a claim's way.

## The tail

At 30,000 keys a second the p99 was 79 to 169 ms. Logging every slow step, with its CPU time, showed that it was not the disk: the steps were busy throughout,
and all three voters had them in the same millisecond. They had the same keys, so their memtables doubled together, and no majority was left to hide it.

| Change | p99, ms |
| --- | --- |
| None | 169 |
| Room for the records is reserved | 25 |
| The slots are at full size, and first touched by a job. Records lose their huge pages, whose first touch took 10 ms | 8.4 |

It costs one more memtable of memory, and 16 MB in an idle voter.

## Many owners

A gateway became up to 80 shards, each an owner. A batch then has one or two claims, and costs the voter's network thread 9 µs or more, with its reply and two acks.

| With 500 owners | Offered | Carried | Median wait, ms | µs a key |
| --- | --- | --- | --- | --- |
| Each flushes every 5 ms | 120,000 | 91,000 | 352 | 15.6 |
| Every 20 ms | 120,000 | 120,000 | 141 | 11.8 |
| And an ack leaves with the reply, idle channels are passed over, and a bitmap is not built from a tree | 120,000 | 120,000 | 32 | 11.6 |
| The same | 150,000 | 150,000 | 93 | 9.4 |

The second row's socket still overflowed, and a stream with holes costs more than one without, so it stayed that way. Offered 200,000 a second or more, that version fell to 79,000 to 97,000 when
it shared a lane with the node's pings, probably because their loss makes every stream send copies.

The period follows the number of owners in the mesh, so a small mesh keeps 2 ms. We did not build a period that the voter sets from its load, which would need a timer for each voter in each owner.
Nor did we gather a gateway's claims in one process. That would give the voter its 20 owners back, at the price of a local packet each way for every batch, and it is the next thing to try.
A cheaper cipher call would help too: OpenSSL 3.0 takes 357 ns for a short packet and 673 for a full one, and libsodium 114 and 452.

The throttle had a floor of 2,048 claims, which 500 owners would make a million. They now divide it, and a cut starts from what is in use. An owner's polls are in a ring and are used again, but
the Owner was only about 4% of a request's CPU, and the whole did not change measurably. Compression, the two ciphers and the kernel are the rest.

The record of unsent attempts is a file for each run, and whoever starts next adopts all that nobody has locked. A file for each shard's index would have stranded some when the number of shards fell.

With shards that die alone, one seed in about 1,500 of the simulation found a repeat told "running" 15 s after its request had been answered. Its owner had told one voter and died, in a term that then closed,
so the others had to wait for the open key to be written again. An owner that sees such a split now passes the outcome on.

## Fifty million keys

Storing them through claims would take 150 GB, most of it journals that a real voter has long deleted. The benchmark now writes them into the stopped voters' stores, one record each, as a voter
holds keys that it has copied. That takes 2 minutes and 17 GB.

In the first run 2 of 13,000 retries were not answered as expected, and the benchmark did not say how. We take them for deleted answers: the disk had been at the level where answers are deleted for room, since a bulk copy
also fills journals. A second run, with half the load and one gateway on another disk, had none. Retrying old keys also showed that a repeat whose answer had expired waited 750 ms for it. It no longer does.
