# A store of our own for the ledger

## The problem

A key cost a voter about 35 µs, most of it in RocksDB, and one voter stopped near 65,000 keys a second. The mission has 300,000, and a billion keys
in an hour. RocksDB sorts keys that nobody scans, and writes each several times to keep them sorted. A voter needs less: to learn that a random key is new,
to append, and to forget the oldest. A probe of a checksummed log with a hash table did that in under 1 µs, with no expiry and no recovery.

## The roofline

With the mission's answers compressed to half, a key brings about 1,100 bytes: two records of 88, a note of 75, and an answer of 850 on average.

| For each key, at 300,000 a second | µs | From |
| --- | --- | --- |
| One mesh packet received and decrypted | 1 | Estimate. Without the answer it is a fifth of a packet |
| Two syncs every 2 ms, at 110 to 170 µs of CPU each | 0.9 | Measured below |
| About 18 cache misses, overlapped | 0.3 | Estimate |
| Four copies and two checksums of 1,100 bytes | 0.4 | Estimate, at 15 GB/s |
| Sorting and merging the index | 0.3 | Estimate |

That is about 3 µs with answers and 1.3 without, so the goal of 2 is out of reach for a voter that stores answers, short of a cheaper transport.
A million keys a second with answers is also 1.3 GB/s to one disk.

## The index

| Option | Memory a key | Opening with 100 million keys | |
| --- | --- | --- | --- |
| One hash table, rebuilt from the log | 10 B | Reads 19 GB | Not built |
| The same, with rolling snapshots | 10 B | Reads 1 GB | Not built. It must also grow and expire in place, and 24 hours is 259 GB |
| Sorted files behind filters, merged in the background | 2.8 B, and the memtables | Reads 0.3 GB | Chosen |

The third was meant for keys past their first hour, behind a hash table. But a key that is found is nearly always seconds old, and a new one
needs only the filters. So it serves all keys, and there is no large table to grow. The price is a cache line in each of about 15 filters, and a
read of the disk for about one new key in 400.

The filter is a blocked Bloom filter. By arithmetic, a line of 16-bit fingerprints passes twice as many strangers in the same space, and overflows.
A binary fuse filter passes a tenth as many in less space, but takes three misses, and cannot be built as entries stream past. Neither was built.

Merging keeps a key's older entries. Dropping them safely needs the whole key in the index, which would double it.

## One sync, and two lifetimes

Keys and answers must be deleted apart, which suggests two files and two syncs. A write-ahead file in front of both has one sync, but writes every answer
twice. We made the write-ahead file the answers' home. Only the records are written again, and they are the small part.

Answers of 16 KiB or more do get a file of their own, so that a few large ones cannot push out many small ones. Punching them out of the journal
would save the second sync, but needs a list of them that survives a crash. It is the next thing to try.

Padding each commit to a block would spare us rewriting the last one. At 100 keys a second it would write 2.9 GB an hour for 0.4 GB of data, so we do not.

## What each change gained

The machine was shared, and from the third row on its host took away between a quarter and a half of our time. Shares of a profile held
steadier than totals. All runs offered more than was carried.

| Change | CPU a key, with answers | In the profile |
| --- | --- | --- |
| The log and index, through the page cache | 11.6; 14.0 µs | Zeroing new pages for the cache was 43% of the voter's thread |
| The journal written with `O_DIRECT` | 7.6; 7.9 | That is gone |
| The memtable: one cache line a look-up, huge pages, reused | 7.3 | Its look-ups and prefetches fell from 19% of the thread to 5% |
| Prefetching the bytes of a batch ahead of its parser | 11.9; 8.3, against 9.6; 10.9 | No gain that we could see. Dropped |

A write and its sync, alone, in µs of CPU and of waiting:

| Bytes | Page cache | `O_DIRECT` | And `fallocate` | `O_DIRECT` with `O_DSYNC` |
| --- | --- | --- | --- | --- |
| 4,096 | 140; 581 | 104; 420 | 124; 486 | 119; 459 |
| 786,432 | 536; 1,308 | 166; 768 | 156; 788 | 179; 883 |

We first took a rate of 88,000 a second for the store's limit. The voter's thread was a third busy. The benchmark's one sender was full, at about
100 MB/s through one mesh stream, so it now has several.

## Where it stands

We had expected 3 µs with answers, and measured 9 on the shared machine. About a third of a voter's time there
is the mesh: a packet for each key, each with its own cipher call and copies. At low rates the two syncs of a commit dominate: 12 µs a key at 40,000 a second.
[ledger-under-load.md](ledger-under-load.md) goes on from here.

Through the whole ledger, at 15,000 requests a second on 4 shared cores, a request took 118 µs over all three origins with RocksDB and 88 now. That
includes the new protocol and compression, and the loops' share did not change.

Left to try: larger mesh packets between gateways, one sync for large answers too, building a commit in the buffer that is written, and
leaving answered claims out of the records files, which would halve a key's 220 bytes of disk.

## Compression

Answers are short, so a compressor learns little from each, and a shared history would let one client's answer be probed by the size of another's.
A fixed dictionary of HTTP and payment words has neither fault. On made-up charges, as the share that is left and µs:

| Bytes | zstd −1 | zstd 1 | zstd −1, dictionary | zstd 1, dictionary |
| --- | --- | --- | --- | --- |
| 787 | 0.92; 4.1 | 0.72; 8.2 | **0.55; 4.9** | 0.50; 8.2 |
| 2,624 | 0.42; 6.1 | 0.33; 10.7 | **0.30; 7.8** | 0.26; 11.8 |
| 16,084 | 0.23; 24 | 0.18; 27 | **0.21; 38** | 0.17; 48 |

The dictionary and the sample have one author, so real answers will gain less. The owner compresses once, and two voters and their links gain.
What remains is that someone who can both put text into a victim's answers and measure the backhaul learns something from the sizes, as with any compressed response.

## Trust

A store that is wrong says "unused" and a payment runs twice. So the index holds nothing that the records do not, and any doubt about it ends in a rebuild.
Each opening archives what it found and starts a new journal: after a failed sync the kernel may show a commit that is not on the disk, and nothing may rest on it.

The simulated disk keeps or drops each unsynced sector and each unsynced change of names by itself. To see that the tests bite, we removed four syncs and two
checksum tests, one at a time. All six were caught. 33 real power cuts lost nothing.

The one fault that the tests found was on a real file system. Free space was measured only after a commit, so a voter took one more key on a disk that had
just been filled. It is now measured before each.

## Against RocksDB, end to end

`bench-ledger 30000 20 1` on 8 idle cores, three runs each in turn. The new figures include the new protocol.

| | CPU a request over three origins, µs | Median wait, ms | p99, ms |
| --- | --- | --- | --- |
| `ea4fce2` | 106, 108, 109 | 4.0, 4.0, 4.6 | 44, 51, 161 |
| `fe61c01` | 49, 50, 53 | 2.6, 2.7, 2.8 | 79, 156, 118 |

The cost halved, but the tail was no better, [because the memtables grew](ledger-under-load.md#the-tail). The two 15-minute runs ended at 667,500 keys/s and 2.3 µs without
answers, and 250,300 and 5.7 µs with them.
