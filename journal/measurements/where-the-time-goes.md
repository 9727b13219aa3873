# Where the time goes

**The goal is missed.** No run here at full size was valid, or near 95% on time. At half of the size the mesh was 99.6% on time before the flood, and a request cost 333 µs at gateways, against a target of 220.

All runs played `scenarios/full-size.toml` on seed 3110, on 8-core AMD EPYC virtual machines that share their hosts. *Before* is 98af22d8 and *after* is e5abebb4.

```sh
seawall-lab node scenarios/full-size.toml --out run-$I --machine $I --machines $ALL --start $T --seed 3110 \
  --scale 1 --flood-scale 100 --set origins.gateways=10 --place clients+sites=60,gateways=30,applications=3,controllers=1
```

Smaller runs raise both scales, and keep 10,000 requests a second at each gateway.

## The questions, and the runs

One machine is full at 40,000 requests a second, so each question needed separate machines. Each was written down before its run.

| Question | Machines | Requests/s | Build | Answer |
| --- | --- | --- | --- | --- |
| What does a request cost at full size, and which are late? | 94 | 300,000 | Before | It fell to 15 to 20% on time within 8 s, before the flood. Stopped at 60 s |
| Did a change since 0.5.0 cause that? | 26 | 90,000 | Before | 57 to 84% in the first 18 s |
| | 26 | 90,000 | 0.5.0 | 97 to 99% for 11 s, then 75%, while the applications' machine had cores stolen. So this is not settled |
| Do the fixes end it? | 26 | 90,000 | 72cf46c9 | 99.4 to 99.8% before the flood, and 95% under it. Stopped at 42 s |
| And at full size? | 94 | 300,000 | After | No: 38.9% on time. Invalid |
| What if the lab's applications have room? | 49 | 150,000 | After | 85.0% on time, and 93 to 99.6% until a site lost power. Invalid |

## Why it collapses

A request holds its permit until a second after its response. The applications take 58 ms on average, so the caps of 360,000 carry the load only while all other delays stay under 0.14 s.
In both full-size runs permits were held for 0.2 s or more. Then nearly every request waited for one, clients opened more connections, and their handshakes filled the gateways.

| Cause | Evidence | State |
| --- | --- | --- |
| A connection kept the round trip of its handshake, so [one stall slowed every later payment](../bugs/proxy/slow-handshake-slowed-every-payment.md) | Usable permits of 12,000: 9,100 to 10,400 before, about 11,000 after | Fixed |
| [Origins swapped requests](../bugs/admission/origins-swap-requests.md) | Up to 4,900 detours a second at a gateway | Fixed. Up to 2,000 remained in the last full-size run |
| [Clients that were shed came back as handshakes](../bugs/admission/shed-clients-come-back-as-handshakes.md) | 590 moved and 760 shed a second | Fixed. Now 0 to 150 |
| The lab has one machine for each origin's application, and 100,000 requests a second fill it | 0.2 to 1.1 cores idle. With 3.3 cores stolen, the round trip to it was 0.4 s | **Open** |
| Just over the cap, most requests are late, where refusing a few would keep the rest on time | 9,000 to 11,000 granted a second at most gateways, after mean waits of about 0.6 s | **Open** |

The three fixes were not measured apart on these machines.

## The table

The limit for requests on time is 95.2%. That is the lab's model of this seed with a planner that knows everything, and perfect machines.

| Seconds | Event | Full size: on time | p99 | Half size: on time | p99 |
| --- | --- | --- | --- | --- | --- |
| 2 to 20 | None | 23.3% | 51 s | 99.6% | 0.8 s |
| 20 to 80 | The flood begins | 39.4% | 71 s | 95.6% | 2.0 s |
| 80 to 130 | Routes shift 15% | 47.9% | 72 s | 93.4% | 2.8 s |
| 130 to 200 | The busiest site loses power | 52.2% | 91 s | 78.5% | 65 s |
| 200 to 240 | A gateway loses power and its disk | 41.1% | 111 s | 79.7% | 169 s |
| 240 to 300 | The leading controller is killed | 18.5% | 94 s | 78.4% | 154 s |
| All | The median wait | 1.14 s | | 0.40 s | |

Each p99 is that of the median second. The next table is from the half-size run, 5 to 20 s in, by each machine's `/proc/stat`. It includes the lab and the tunnels between machines.

| Cores of 8 | Computing | In the kernel, mostly sending | Waiting for the disk | Stolen | Idle | Busy or stolen, at the median, 90% and the worst machine |
| --- | --- | --- | --- | --- | --- | --- |
| Gateways | 2.25 | 2.38 | 0.07 | 0.25 | 3.02 | 4.9, 5.8, 6.2 |
| Sites and clients | 0.75 | 1.73 | 0 | 0.78 | 4.76 | 3.1, 5.0, 6.8 |
| Applications | 0.74 | 2.09 | 0 | 0.27 | 4.91 | 3.2, 3.3, 3.3 |

These are the threads' own running times, divided by the offered rate.

| µs a request | Full size, first 5 s: before | After | Half size, 5 to 20 s | Waiting for a core there |
| --- | --- | --- | --- | --- |
| Shards | 279 | 223 | 235 | 61 |
| Supervisor, with its helper threads | 49 | 28 | 24 | 14 |
| Voter, and the ledger's network thread | 46 | 36 | 37 | 21 |
| Gateways | 374 | 287 | 296 | 96 |
| Sites | 99 | 74 | 82 | 27 |

The two full-size columns are from different machines, and gateways served less than was offered in both, so they compare only roughly.
The lab also counts the kernel's work on arriving packets. By that count, which [the earlier runs](full-size.md) used, the half-size run cost:

| µs a request | Before the flood | Under it | After the site's loss | Target | Limit |
| --- | --- | --- | --- | --- | --- |
| Gateways | 333 | 350 | 408 | 220 | 111 |
| Sites, with their flood | 114 | 169 | 202 | 130 | 26 |

nginx took 103 to 171 µs on five of those gateways' machines, in the steady benchmark. The limits are estimates. A gateway's adds up 14 µs for the application's TCP, 12 for datagrams, 11 for a 23rd of a handshake,
8 for the claim, 25 for HTTP, 12 for memory, 4 for waking and 25 for the supervisor and voters. [A site's](../decisions/site/what-a-request-costs.md) is counted likewise.

## Why the last were last

Before the site's loss, the late requests are mostly [those that full links lose](late-requests.md), since the model scores about the same.

After it, the clients of two machines stayed at 37% on time, and 14 others at about 77%. Those two held three sites each, some of them busy.
Their lab logs warned 530 times that the wire was late, and their local BGP sessions timed out. So the lab's own threads were most likely dropping packets there.
Two thirds of the gateways then sent 100,000 to 150,000 retransmit hints a second each, which may have kept those threads full. I did not test that.

## The promises

| | Full size | Half size |
| --- | --- | --- |
| 1 | No duplicate. 258,879 reorderings and 2 holes | Kept, in 53 million cases |
| 2 | 308 writes acknowledged late | 16 |
| 3 | 2.4 million violations, none of them an exceeded cap | 460,484, likewise |
| 4 | 16 matches | Kept, in 1.2 billion cases |
| 5 | 740,549 violations | 420,088 |

- **The reorderings are probably the lab's clocks.** Its clock error was 6.7 s, and the check of order allows for none. In two examples, one origin's receipts are dated 0.17 and 0.27 s after their clients had the answers. The one example with both receipts has them 0.14 s apart, at that origin and another.
- **The holes** are requests that ran behind one whose client timed out. That fits [a refusal that was never read](../../docs/known-issues.md), and was not traced.
- **The matches are chance.** The five examples are all one retransmit hint, which quotes its client's own sequence number, 0x976fd50a. Reversed, that reads as a gateway's address. The judge excuses such a number in a TCP header, and not in a quoted one.

## The steady benchmark

`bench-gateway --only steady --seconds 1`, on an idle 32-core AMD EPYC virtual machine. Three runs of each build took turns, and each cell gives each run's median of three rounds.

| | Default: before | After | `--sites 16 --gateway-cores 6 --rate 10000 --connections 60000`: before | After |
| --- | --- | --- | --- | --- |
| Times nginx | 1.47, 1.44, 1.55 | 1.49, 1.49, 1.42 | 1.70, 1.79, 1.69 | 1.51, 1.32, 1.45 |
| µs at origins | 183, 191, 211 | 187, 180, 175 | 267, 311, 273 | 246, 224, 236 |
| µs at sites | 62, 62, 67 | 51, 46, 47 | 142, 160, 139 | 99, 91, 97 |
| Median wait, ms | 125, 125, 125 | 131, 130, 130 | 124, 124, 124 | 132, 132, 132 |

So busy shards gained nothing that shows, and lightly loaded ones about 15%.

## What stands in the way

- **A shard's profile is flat.** On a real gateway no function has over 4% of it. About two fifths is our own code, a quarter the kernel, and a tenth OpenSSL.
  The same request costs about 130 µs in a busy shard and 235 in one of six. [Batches](../decisions/proxy/beginning-requests-together.md) won back part of that, and have spent 8 of the 10 ms that the wait may grow.
- **[The first byte](../decisions/proxy/the-first-byte-stays.md)** costs two packets a request, and no sound rule skips it.
- **Gateways probe in peace,** 11,000 to 15,000 times a second each, in the run on 26 machines. That is more than their requests, and was not traced.
- **The lab cannot yet judge full size on these machines.** It needs several machines for each origin's application, and a check of order that allows for its clocks.
