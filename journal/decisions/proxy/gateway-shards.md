# Shards, and a supervisor that no request waits for

## The problem

One origin must hold 1.3 million TLS connections, and a process may hold 20,000 descriptors, so a gateway is many processes. The cap and
the ledger, though, need one identity for each gateway.

The first design had *workers* that asked the main process about every request. It was simple, and when a worker died the main process knew
exactly what it had been allowed to send. But the main thread also carried every packet, and met each request five times. A gateway stopped at about
15,000 requests a second however many cores it had. With 60 sites, where few packets share a datagram, it stopped at about 5,000.
We had ruled out shared memory on paper, because a process that is killed leaves state that nobody owns. That was wrong: it is enough that each
process's part of a count is written down beside the total.

## What moved, and how each piece lost its round trip

| Piece | Chosen | What lost, and why |
| --- | --- | --- |
| Permits and places in flight | Counters in shared memory, with a row for each shard | A quota for each shard, sent each tick. It was already written, and fails on arithmetic: 66 shards cannot divide a cap of 60, and `max_in_flight = 8` rounds up to 66. Asking a reserve by message keeps the round trip just when the gateway is busiest |
| The sources' table | The supervisor writes it from the shards' summaries, and they map it read-only | A copy in each shard: up to half a million entries, 66 times |
| The allowance | Posted in shared memory. Only shards that are busy are woken for it | A broadcast each tick wakes every idle shard ten times a second |
| Claims | An owner in each shard, which talks to the voters' own lanes | Passing batches through the supervisor, which is the old bottleneck at 300,000 keys a second |
| Who is alive | An owner's run is its gateway's run plus its index and generation. Supervisors announce deaths | Random runs, and announcing births. A new shard's first claim could then reach a rival before the news, and be called lost while it ran. With deaths, late news only keeps a key "running" for longer |
| Detours | From shard to shard, each paired with one shard of each other gateway | Any shard to any: 66 × 66 streams for each pair of gateways, with nothing to batch |
| A request's state | One object, the ticket, which holds the claim, permit and place | Four hash tables in the main process, and a protocol of five messages |

A frozen shard is killed after about 3 s of silence; at 5 s, our first choice, its clients were reset too late. Heartbeats are counted and not timed, so that a supervisor that wakes from a pause does not kill
all its shards.

## What we had not foreseen

- **The number of shards follows `max_connections`, so on the kernel's TCP a default gateway had 66 from its first second.** Workers had started as connections grew, which hid every
  cost that is per process. The 256 MiB of bodies that each may hold became 16 GiB that strangers could fill, so it is now divided. An empty shard woke 50 times a second, for the
  flow table's tick and the lane's refresh; both now slow down when there is nothing to watch.
- **Dropping capabilities does not take a key away.** A shard runs as the user who owns the profile. Landlock now forbids that folder. It can only allow, so
  the shard allows everything beside the path to it. A list of what OpenSSL and libc might read would have been a guess.
- A test that froze a gateway by stopping its main loop failed, because the shards went on and delivered the answer. Another test now relies on that.

## What it costs

`bench-gateway --only cost` on 8-core virtual machines, with the whole gateway and its voter on one core, 37,500 connections and 60 sites. That core carried 4,100 to 5,900
keyed requests a second, where nginx alone carried 10,500 to 12,400. At 3,700 a second the core's time was:

| Part | Share |
| --- | --- |
| The kernel, for the shards. A third of it is in one spin lock's release, most likely waking the other side of a socket | 35% |
| OpenSSL, libsodium and zstd | 15% |
| libc, most of it malloc | 11% |
| The shards' own code, of which admission, tickets, the channel and the event loop are 2.5% | 17% |
| The supervisor's main thread, most of it datagrams to 60 sites | 7% |
| The voter's two threads | 10% |

So nothing is left to gain in the hand-over between processes. That was about 3 times nginx's CPU, but one core cannot spread the fixed costs. On 4 of 32 cores, and with quiet
connections' TCP in user space, two runs gave 1.72 and 1.69. There, 15% of the gateway's cores went to sending the tunnel's datagrams, 13% to libcrypto and 5% to the supervisor's datagrams;
no function of ours took over 1.2%. The single main thread had carried 18,000 a second; eight cores of shards carried 57,700.

The first release, which needed six gateways for it, held 1.3 million connections at 40,000 to 60,000 requests a second for 6 s, with no new connections and no delay to the voters. One gateway now held 60,000
for a minute with both, behind 16 sites. At 120,000 behind 60 sites the whole test collapsed, from 15,800 a second to 9 in half a minute. The sites then had about 8 cores of the 14 that they shared with the
clients, and the gateway used 8 and then 5 of its 18. We take the sites for the limit, and did not trace why the rate fell so far.

## Overload

At twice its peak a shard answered little more than half of it, and waits reached 4.8 s. Shedding took a second to begin, and then closed few connections
until the wait was long. All that time it took handshakes, each worth several requests. A trace showed the backlog in the queue of clients' sockets, and hardly ever in the tunnel's.

| Rule, each on top of the last | Answered from 4 to 9 s into twice the load, requests/s | Of that run's peak |
| --- | --- | --- |
| As it was | 2,600, 2,900, 3,200, 3,300 | 0.50, 0.56, 0.77, 0.70 |
| Reset handshakes while work is late, and widen the door only while nothing waits | 3,700, 5,300 | 0.67, 0.90 |
| Begin when the wait has grown for four ticks. Close every connection while it grows, and none while it shrinks | 6,700, 4,600, 4,700 | 1.34, 1.32, 1.15 |
| Close in proportion to the growth, and refuse only from 0.4 s | 4,900, 5,100, 6,500 | 0.93, 0.98, 1.24 |

The third rule's shares are flattered by lower peaks, and it failed the simulation in which clients ask once a second: it closed so many that the CPU went idle, and served 68% of capacity.
The last serves 84% there. A share can pass 1 because the peak pays for a handshake in every 23 requests, and behind a shut door there are none.
The first four seconds are still poor, at 67 to 93%. And for some seconds after an overload, returning clients' handshakes hold the p99 at 0.2 to 0.4 s beyond the claim.

## A regression that was the lab's

`upkeep` fell from 98.4% on time to 97.8% and 96.7%, most of it in the seconds after each change of `mesh.toml`. We suspected the ledger's moving ranges, and then the cap's allotment. But requests and answers were late alike, at every origin,
and the lab's wire was holding packets for up to 0.5 s. A profile of those seconds showed the lab starting `seawall reload` 72 times, at 0.9 of a core for `fork()` from its own large process and 1.9 for the children. The dip had always been there
(90% for 5 s), and shards deepened it (64%), since the gateways took 2.0 of the 8 cores where they had taken 1.75. With `vfork()`, on a commit that had other savings too, the dip was gone: 98.75% and 98.54%.
A supervisor that holds a voter's index would have paid the same for each shard that it started.

## Inside a shard

Asio's TLS stream keeps two 17 KB buffers and a BIO pair for each connection, which is over the budget before OpenSSL's
own state is counted. So the worker drives OpenSSL directly over edge-triggered epoll, with buffers that exist only
while a request does. Deadlines are fields that a sweep compares four times a second, so nothing is set or cancelled
for a request.

An exchange has a dozen places where it waits and as many ways to fail. As coroutines it reads from top to bottom, and
the `Ticket` and the pool's `Lease` report and close in their destructors, whichever way it ends.

A request costs five system calls that are not shared with others. One of them, a read that should find nothing, is made on the application's
connection just before it is reused. It narrows the race with an application that is closing that connection, whose
outcome would be unknown and could not be resent.

## Where the memory and the time go

An idle connection first measured 18.5 KB in the worker. Counting OpenSSL's allocations by source line showed 7.6 KB for
the session object itself, and 3.7 KB of elliptic-curve numbers that it keeps after the handshake. The test's clients
had offered P-384, because the machine's OpenSSL configuration lists it first. With X25519, which real clients offer, it is
14.8 KB.

Under load, half of a worker's time is in the kernel, a fifth in our code and an eighth each in OpenSSL and libc. Our
hottest lines are the first to touch a coroutine after it wakes, so they are cache misses. A larger malloc cache moved
libc's share from 13% to 11%, and the total not measurably, so it was left out.

## Beast

The fuzzer found that Beast 1.81 fails an assertion when `0\r\n\r\n` is a body's only chunk and arrives in two reads.
Assertions are on in release builds, so any client could have ended a worker. The parser now hands Beast only whole chunk
headers, as it already did with heads.

## Long keyed bodies

The ledger wants a body's digest before the request is sent, and memory must stay bounded. Spooling to disk would put
card numbers there. Instead the claim covers the first 256 KiB, and a digest of the rest is stored with the answer. A
repeat is read to its end before it is replayed, and gets 422 if the rest differs.

Reading the design back as an attacker showed that such an upload holds its permit at the client's pace, so 60 slow
uploads could stop a gateway with a share of 60. They are now limited to a quarter of the share.

## A silence that did not come back

On a busy machine `bench-gateway` once got no answer in a spell of 2 s. We could not make it happen again, and do not know its cause.

| What we tried | What we saw |
| --- | --- |
| Six benchmarks at once on 8 cores of a busy machine: 150 spells of ours, with small and large requests | The longest gap between answers was 0.1 s, and the peers' was the same |
| Freezing the site, the main process, the worker, or all of them and the controller, for 0.4, 1.2 and 1.9 s | Each silence was as long as the freeze, within 40 ms, with no refusal. So neither the lease, nor backoff, nor shedding stretches a short stall |
| Freezing the controller alone | No silence |
| Tracing the site's and the main process's threads and the worker for 14 s, reads aside | No file was opened, written or synced, so a busy disk does not hold them up |

What fits is that some process on the path did not run for those 2 s. A spell without answers now reports its real length and the CPU time of each kind of process,
which would show that.

## On separate machines

Six gateways on 8-core machines of their own carried 60,000 requests a second, where one thread each had stopped at 25,000. A gateway used 3.7 cores for its 10,000. Three shards took
two thirds of that, about 245 µs a request, against 135 in the benchmark. Their profile is flat: libcrypto has 22%, and no other function over 2.5%. At 100,000 the lab gave each
gateway four shards, which filled while 1.7 cores stood idle. On time fell to 84%, and nothing collapsed. The lab should set `workers` from the machine's cores.

## An idle shard that thought it was behind

A shard rations handshakes once work has waited 50 ms, and took the time of its last poll as the age of the work in hand. A guest or a passthrough begins outside any poll, so on an idle shard it
seemed to have waited for as long as the shard had slept. We found it through a test that failed one time in four on busy cores, with no refusal counted: the handshakes themselves were being reset.
