# Request floods written blind

A defence that is tested only by its author meets the bots that its author thought of. So a model tester wrote thirteen more floods
and one honest surge, knowing only the targets, the rig and the first flood's test. They are in `tests/faults/test_further_floods.py`.

## The set-up

One site and two gateways run on default settings, with a cap of 100 requests a second and one listed partner. Each second, thirty
merchants send 22 requests, the partner 4, and new shoppers 7. A flood begins after 60 s and lasts 35 s. It is judged from its tenth
second, on 550, 100 and 175 requests. The ramp begins at 20 s. An answer is on time within 1 s.

The targets are 99% on time for merchants and the partner, and 90% for new shoppers. `seawall status` must name the flood within 10 s.

## Results

Merchants and the partner had 100% on time in every row. These runs shared four cores, three or four at a time. A row is one run,
or two where it gives a range.

| Flood | Bots' requests a second | New shoppers on time | Named after |
| --- | --- | --- | --- |
| 400 addresses vary paths, agents, credentials and header order | 200 | 100% | 2 s |
| 400 card testers use browsers' headers and real public credentials | 200 | 100% | 3 s |
| 400 addresses copy shoppers' requests, and get good answers | 200 | 100% | 3 s |
| 400 addresses copy merchants' requests, with guessed secrets | 200 | 100% | 3 s |
| Ten addresses reconnect for each request | 120 | 100% | 4 s |
| A ramp of 75 s uses a valid account | up to 187 | 100% | 6 s over the cap |
| Pulses of 3 s in every 8 change addresses and disguise | 300 | 100% | 2 s |
| Bots share ten NATs with merchants and shoppers | 200 | 100%, behind the NATs too | 3 s |
| 200 sleepers shop for a minute, and then test cards | 200 | 100% | 3 s |
| 400 addresses ask for a page that takes 3 s | 133 | 100% | 3 s |
| Each request comes from a new /64 of one /48 | 120 | 100%, over IPv6 too | 3 s |
| **Card testers use each address once** | 120 | **76 to 79%** | 3 s |
| **Exact copies of shoppers use each address once** | 120 | **55 to 59%** | 4 s |

In the honest surge, the smallest merchant's sale took demand from 33 to 90 requests a second at once. All 3,150 requests were
on time, and `status` named no flood.

## The two misses

Exact copies get the same share as shoppers, 57%, because nothing in a request tells them apart. The card testers differ in their
route and in how often they are declined. Shoppers do better than they do, but still miss the target. Both tests are open bugs, with
floors of 35% and 60%.

## What these runs do not show

- The samples are too small to tell 99% from 99.9%.
- The floods reach at most three times the cap, and all speak HTTP/1.1. The rig's crowd has no HTTP/2 client.
- The ramp and the sleepers work for about a minute. An attacker with hours may teach the baseline more.
- The slow page comes closest to making customers late: their p99 was 0.7 to 0.8 s.

## What failed

The first version had a cap of 200 and twice the bots. A handshake costs the generator 2 to 3 ms, so on shared cores it fell up to 20 s
behind, and the rig rejected those runs. The rates were halved for that reason, and the pulses' addresses cut to 40 each.

In one rejected run, the starved bots opened thousands of connections and left them to time out. Then 23% of shoppers and 2% of
merchants' requests were refused at the connection or reset. The cores were full, so this proves nothing, but it deserves a test.
