# Judging a full-size run in parts

Five minutes at 300,000 requests a second are 90 million requests over 4 million connections. As JSON lines that was about 1,000 bytes a request,
or 90 GB, which one process then read whole into memory. The machines that run it have 32 GB of memory and under 30 GB of disk each, and only about
50 MB can be brought together afterwards: half a byte a request. Promises 1 and 3 must still be judged on every request, and a violation must name it.

## The join

A request's attempts are recorded on its client's machine, its receipts on the applications' and its packets on the sites'. Nearly every check needs all three.

| Option | Brought together | Why not |
| --- | --- | --- |
| Dense request numbers, and a bitmap of receipts from each application | 11 MB a bitmap | It shows a duplicate or a lost request, but not a wrong answer, the order on a connection or any time |
| Digests by bucket, of the receipts and of what clients read, with invertible tables to name the differences | Tens of bytes for each difference | A receipt whose answer was never read is a difference, and so is each retry. The size depends on how badly the run went, and an overloaded run, with millions, is the one that we want to see |
| Answers that carry their receipt's facts, with the exceptions listed in full | The same | The same, and the packets of every troubled connection are exceptions too. The checks would exist twice, for the usual case and for the exceptions |
| **Send each record to its client's machine, and judge there** | Summaries only | Chosen. It costs a pass over the network, under 1 GB for each machine with clients |

The first three were only reckoned, not built. The last keeps every check as it was, on joined records, so there is one judge: a run on one machine is a
run with one part, and `check` on whole histories takes the same steps without the network. A request, its retries and their connections never leave one
machine, so the part is simply that machine. The request tells the application which one that is.

Three things do not belong to any client.

- **The cap's sliding window** needs all of an origin's receipt times in one place. They go to one part, with the request's number and nothing else.
- **Demand**, which decides whether a refusal was needless, is everyone's. Judging refusals at the merge would have lost their evidence. So each machine
  counts what it saw in steps of 10 ms and sends that to every part. The counts need no join, so one round of exchange is enough.
- **The 95% of an event's connections** is a share over all parts, so summaries carry each event's counts and one example, and the merge judges it.

Percentiles come from histograms whose buckets widen by 1%, since those add up.

## The records

Fields are written in order as varints, from the same Boost.Describe lists that give the JSON, and each fifth of a second is one zstd frame. The frame's
checksum shows damage. Its head says which kinds it holds, so the first pass, for the clock readings, skips most of them. A shared mapping would
have outlived a killed process without any write. I did not try it, because a page fault can wait for the file system's journal, on the wire's thread.

## Figures

`bench-judge`, on one core of a busy machine, with two packets a request. The current figures are in [promises.md](../../../docs/lab/checks.md#the-history).

| | JSON lines, one judge | Now |
| --- | --- | --- |
| Bytes a request | About 1,000 | 116 |
| Making and recording a request's five records | Not measured apart | 2.6 µs |
| The slowest machine's dealing | | 22 s |
| A part of 6 million requests | | 48 to 87 s and 3.8 GB; up to 93 s and 4.4 GB with an origin's 30 million arrivals |

A small trial misled me twice. At 1:30 a part took 12 µs a request, and a profile put most of that in the demand counts, whose cost is fixed. So I expected
30 s at full size. It took 12 µs a request again, now for cache misses: a check walks a connection's attempts, which lie 13 s apart in memory. Sorting by connection or
using the other seven cores would shorten it, but it is a third of the five minutes, so it stays simple.

## What went wrong

The first exchange gave every machine a flat four minutes, since the first one can spend two on the model before it begins. In the first trial two
machines failed at start-up, and the third waited all four for them. Now a machine listens before it deals, so the kernel shows that it lives while it is
busy, and one that takes no connection for 45 s is given up.

The exchange runs after the lab's namespaces are gone, in the process that made them. That process can start no thread once it has made a PID namespace for its
children, which is why the exchange is coroutines on one thread.
