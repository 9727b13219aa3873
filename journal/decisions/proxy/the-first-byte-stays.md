# The first byte stays, and a fourth pass over a request

## The problem

A keyed request cost a shard about 145 µs at 8,000 a second, where nginx needs 115 for all that it does. The aim for the whole gateway is 1.3 times nginx.
All figures are from a busy Intel Xeon virtual machine, and from `bench-gateway --only steady` unless they say otherwise.

| Part of a shard, before this pass | Share |
| --- | --- |
| TLS handshakes, one for 23 requests | 14% |
| System calls on the application's socket | 13%, of which the first byte's `send` is 6 |
| The rest of the proxy. Only its two digests were over 1% | 29% |
| The ledger | 16% |
| The mesh's datagrams | 12% |
| Admission, flows and the loop | 14% |

## Measuring

Builds that took turns differed by up to 12% from one round to the next. So two benchmarks ran at once on the same cores, each at half the load.
The processes that had not changed then mostly agreed within 2%. Both builds have colder caches that way, so only their ratio counts.

Measured so, 0.5.0 and the tree after its fixes differ in shards by +1.3, 0, −3.5, −7.6 and +11%, the last in a stall of a second. A report that the fixes had added 7% did not repeat.

## The first byte

[A keyed request sends one byte ahead](../../bugs/proxy/reload-strands-payments.md), so that a server's close of idle connections cannot strand it. That is the largest item that a rule could remove.

| Packets a request, on one loopback connection | Without it | With it |
| --- | --- | --- |
| The server answers at once | 2.0 | 4.0 |
| It takes 60 ms | 3.0 | 5.0 |

The second extra packet is an acknowledgement by the server's kernel, which the sender cannot switch off. None of these ways to save the two was built. Each was passed over by reasoning.

| Idea | Why not |
| --- | --- |
| Skip it on a connection that has only just answered | A connection is idle from its answer on, and a reload closes it at any age |
| Skip it until the server has been seen to close idle connections | The first reload after each quiet spell strands payments, and that is the usual reload |
| Skip it while the cap is strained | A reload at the peak strands the most |
| Append it to the request before | That takes no packet. But unread input turns a server's close into a reset, which can destroy the answer. It also guesses the method, needs pipelining, and leaves a broken request on each connection that expires |
| Append an empty line instead | The same, and a server may skip that line and stay idle |
| Send it while the key is being claimed | That saves the wait and no packet, and holds a connection for the claim's 110 ms |
| Send again what crossed a close | [That has charged twice](connections-to-applications.md#a-request-that-crosses-a-close) |

## What was changed

Shares are of a shard's samples, in one profile before and one after. A figure under 0.3% is rough.

| Change | Before | After |
| --- | --- | --- |
| SHA-256 through OpenSSL's old interface, which allocates nothing | 1.4% | 0.6% |
| `SocketMemory` keeps its entry in the stream, not in a hash table and a tree | 1.2% | under 0.3% |
| A bit for each character rules out most names in `describes_client` | 0.9% | 0.4% |
| The search for base64 rules out more places, and has copies for AVX2 and AVX-512 | 0.5% | 0.2% |
| The fingerprint of a hello, without `fmt::join` or a lookup of SHA-256 | 0.4% | 0.2% |
| A key's fields are written into one buffer | 1.2% | No clear gain |
| No `recv` before the first byte, if the server has shown life within 1 ms | 2.0% for all reads | No clear gain; one call of three is gone for most requests |
| Alarms allocate nothing | 0.3% | No clear gain |
| Only a body's first byte is tested for `{`, `[` and `<`. The test had read a whole body that lacks them | 0.5% at full size | Not measured; the benchmark's answers state their type |

Together they took 3.0, 3.3, 3.8, 5.2, 5.8 and 9.0% off a shard, in six pairs. The last had a stall. That is about 6 µs, and does not include the last row.

**A wrong guess.** At first the `recv` before the first byte was always left out. But it is also the sign of life that keeps [a trial's pass](trial-of-unread-bodies.md) valid when a new connection opens.
One run opened four times as many connections as the old build beside it. That may have been a stall, but the reasoning showed that it could happen.

## What did not help, or was not built

| Idea | Result |
| --- | --- |
| The program's code copied onto anonymous huge pages | −4.9, −2.7, +0.1 and −1.4%. It takes 12 MB in each shard, and profiles lose their symbols. `experiments/huge_code` has both tries |
| A provider of our own for TLS 1.3's key schedule | Not built. Key derivation is 2.2% of a shard, and printing the key log 0.7% |
| PGO and ThinLTO | Not repeated. An earlier probe gained 3%, and a stored profile goes stale |

## What stands in the way

A handshake takes about 450 µs here. Of its 14%, making the key share has 1.9, the shared secret 1.4 and the signature 1.0. The rest is OpenSSL 3.0's own bookkeeping, in dozens of pieces that no caller can remove.
Only [another library or our own handshake](../tls/quick-handshakes.md) would halve it.

The proxy's own time is flat: no function has 1%. Much of it is in the first instructions after a fiber wakes, which suggests cache misses. This machine has no counters to show that.

With answers of 16 KB, the kernel's UDP is 21% of a shard and hiding 15%. The largest part of hiding is `first_magic`, with 6%, which looks up each pair of bytes in a table.
HTTP/2 from clients costs 1.27 times HTTP/1.1 with one stream and 1.49 with ten, in one run of `bench/features/run http2`. No piece of it is over 4%, and rebuilding an idle connection's session is about that much.
