# What a key costs the ledger

At full size the ledger took about 70 µs of a request: 22 to 29 on the voter's network thread, 23 to 29 on the voter's own, 10 in zstd and 8 in shards. A voter woke 1,900 times a second, and wrote 936 times.
All runs below are on four cores of a busy AMD EPYC virtual machine, where the CPU of one build varies by a fifth between runs. So counts carry more weight here than times.

## The flush period was not kept

We believed that a shard sent each voter 50 batches a second. But a batch that is held for a near or far voter set a timer, and that timer flushed every outbox. Twenty such voters, each with a phase of its own,
made a flush in nearly every turn. A flush after 32 claims did the same to a busy shard, since it counted the claims of all voters together. With one gateway at each origin neither shows.

The timer now only asks for the next common flush, and the 32 are for each voter. A voter beyond the one that completes the quorum only stands in, so its batches now gather for all of its extra distance and not a third, still for 40 ms at most.

These figures are from a **model** of one shard with 1,667 requests a second, turns of 6 ms and ten voters at each of 0, 110 and 150 ms. No real mesh was counted.

| | Batches a second to a near, a deciding and a far voter | To all 30 | A claim's mean wait for its flush, ms |
| --- | --- | --- | --- |
| Before, with a period of 20 ms | 28, 141, 76 | 2,443 | 6.0 |
| That period, kept | 28, 50, 50 | 1,276 | 13.2 |
| A period of 10 ms, kept | 28, 94, 76 | 1,968 | 8.4 |
| **And longer holds for far voters** | 28, 94, 26 | 1,468 | 8.4 |

The last 10 ms would buy less than the first, for twice the wait, so the period stretches only to 10 ms. With 500 owners it is still 20.
The price of the far hold is that a claim whose deciding voter is slow waits up to 27 ms longer for the stand-in.

## A slow application made voters read their disks

The profile of a full-size run in overload showed the voter's thread in `pread`, and zeroing fresh pages. We first took that for readers of the log who had fallen back into the archive, but the archive's functions were missing from it.
Voters read each other's logs a second behind, and a claim that is still open by then is sent with its note. The journal is written past the page cache, so each note was a read from the disk, with its read-ahead, while votes waited.
That fed the overload: late requests made claims slower.

A voter now keeps the notes of the last 4 to 8 s in memory, which is about 25 MB at full size. `bench-ledger voters --rate 30000 --seats 3 --seconds 4`, with its application's time raised to 1.5 s:

| | Reads | µs a key at one voter |
| --- | --- | --- |
| Before | 1,149,162, 648,792, 1,102,782 | 13.7, 11.7, 14.7 |
| After | 189, 189 | 11.2, 12.1 |

With an application of 100 ms, before and after took 10.4 to 10.8 and 11.2 to 11.3 µs, and in four profiles the voter's share of the samples was the same within a point or two.

## Smaller changes

| Change | Gain |
| --- | --- |
| Each of 20 readers had the whole log copied, to pick its tenth. Unwanted records are now passed over in place | Serving 20 readers took 0.72 to 0.77 µs a key, and takes 0.35 to 0.43. That is 1.1 µs a request |
| The network thread may sleep after a turn of up to 2 ms, not 0.5. A full-size turn was longer than that, so a second one and a second commit followed it | 3,734, 3,881 and 3,831 syncs became 3,407, 3,504 and 3,516, among 180 owners. The median vote was no later |
| A key's record is prefetched four keys after its slot | Look-ups took 835 and 732 samples before, and 692 and 627 after, which is about 0.1 µs a key. They weigh three times as much in the full-size profile |
| The background check of answers reads 32 records at once | It spares about half of that check's 3,600 reads a second, by the code. Not timed |

## What did not pay

| Idea | Result |
| --- | --- |
| Gather a gateway's batches in one thread | With 30 owners in place of 180, a voter took 7.1 and 8.3 µs a key against 9.4 and 8.9. So it could save about 4 µs a request at voters, before the cost and the wait of another hop. A voter's work follows its bytes more than its batches |
| Write zeros ahead in the journal, so that a sync changes no metadata | In a probe a commit of 16 KB took 121 to 136 µs, against 133 to 172, and one of 120 KB the same as before. It would double what is written. `fallocate` gave nothing |
| Commits every 8 ms, not 4 | At 4,000 requests a second the two far gateways took 31 to 35 µs, against 37 to 41, but the median wait grew by 3 ms. |
| No early flush while a shard gathers its next batch of requests | The deciding voter woke 966 times a second, against 923. Those batches close at 20 requests, before an early flush is due |
| Flush at the end of a shard's turn, not the start | The median fell by 0.7 ms, and far voters took 3 µs more |
| One thread for the voter and its network | Not built. A slow disk would stop its acknowledgements, and every owner would send again |

## Compression

It was tried on JSON like a receipt's, of the mission's sizes. An answer has 1,766 bytes on average.

| zstd | µs | Bytes |
| --- | --- | --- |
| Level -1 with the dictionary, as it was | 6.9 | 661 |
| Level -3 | 5.4 | 703 |
| Level -7 | 4.5 | 782 |
| Without the dictionary | 6.1 | 782 |
| Smaller hash tables, or a copied dictionary | 7.1 to 8.8 | 659 to 673 |

A byte goes to three voters, over the network and to a disk, for an estimated 12 ns. So a faster level gains 1 µs at best and needs 4 to 11% more disk. Even an answer of 300 bytes about pays for its 2.5 µs.

We nearly left it there. But real gateways took 12 µs, and a third of that was on two instructions, the loads from zstd's two hash tables. The probe had left those in the last-level cache, and a busy shard does not.
These are three runs each, with both contexts timed in turn, and 48 MB touched between answers for the cold rows.

| µs an answer | The level's own tables | **Tables of 1,024 entries** | Of 256 |
| --- | --- | --- | --- |
| Up to 8 KB, cold | 13.9 to 14.7 | 10.7 to 10.8 | 10.4 to 10.9 |
| Longer, cold | 52 to 58 | 38 to 39 | 37 to 39 |
| Up to 8 KB, warm | 5.8 to 5.9 | 6.1 to 6.2 | 6.4 to 6.6 |
| Longer, warm | 59 to 61 | 43 to 44 | 40 to 43 |
| Their size | | The same within 1% | 4 to 6% more |

On two real JSON files the output grew by up to 1% at 8 KB, and by 2 to 5% at 30 and 150 KB. The dictionary and the frames are as before, so every release reads them.

## What stands in the way

None of these changes was shown to move the steady benchmark, which has one gateway at each origin. There the deciding voter still commits about 200 times a second, and its two threads take 80 to 100 ms of each second against 35 at the other voters.

Among 180 owners a voter takes 9 to 12 µs a key, and a request has three. Over half of that is the kernel: about six wakings and three writes to the device for each commit, and a datagram for each 1,400 bytes.
The rest is spread thinly: no function of ours has more than 5% of the voter's time. Fewer commits cost wait, at about 2 µs a request for each millisecond. Fewer bytes would mean fewer copies of an answer, which [was rejected](every-voter-has-every-answer.md).
