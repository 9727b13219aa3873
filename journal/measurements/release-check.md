# The check of 0.4.0 before its release

A model tester that wrote none of Seawall listed what the requirements and the manual promise, and checked it with the clients and judges of [tests/independent](../../tests/independent/README.md).
[The check before](independent-check.md) had left out waits, gRPC, passthrough, and faults of sites, controllers and shards, so `versions/` gained those.

## The final code

Twelve runs on commit 6059ef8c, each on four or five free cores, had 147 faults and 169,303 acknowledged requests. No client stalled, and no run was repeated.

| Runs | Cases | Violations |
| --- | --- | --- |
| `versions/`: `none`, `shares`, `heirs`, `nodes`, `shards` and `disks`, with seeds 11 to 16 | 104,823 acknowledged requests, 3,450 of them over gRPC; 34,547 waits; 1,359 passthrough links. Every origin's busiest second had exactly its cap | None |
| The schedules `sites`, `controllers`, `disks`, `guests` and `handovers` | 54,168 acknowledged requests; 2,403 cases of survival | None |
| `ecmp` | 10,312 acknowledged requests; 1,509 cases of survival | The judge **fails** it for 11 rollbacks and 7 lifted rules, while a machine was away |

Those rollbacks came before their rules had been submitted, so they were lost probes. The lifted rules came within 2 s of a fault, and are probably the same.
The late reset below is not mended, and these runs did not meet it.

## Traffic under faults, before the last fixes

Ten runs of `versions/` had 149 faults and 142,353 acknowledged requests. The schedules `controllers` (twice), `ecmp`, `guests` and `sites` had 51,053 more.
Most ran on two or three busy cores, where clients stalled for 1 s or so, and once for 8 s.

| Promised | Seen |
| --- | --- |
| No request runs twice or changed, and none that is refused runs, over HTTP/1.1, HTTP/2 or gRPC and either family | Kept |
| A response is its own request's, and whole. A connection's requests arrive in order | Kept |
| No site is stale after 2 s, and no acknowledged rule is lost with a controller | Kept |
| No site goes back to older rules | Kept, but `ecmp` cannot show it while a machine is away: see below |
| At most the cap in any second, whoever has inherited it | Kept. The busiest second had exactly the cap |
| Excess waits at most 2 s, for which the judge allows 2.2 s | Kept in 20,052 cases on six free cores. Late in three runs whose clients stalled, two of them before the waits of streams were mended |
| No origin's address leaves | Kept |
| Connections survive the faults of sites, of their machines and of controllers | Kept. None of 591 passthrough links was lost, nor any of the 1,643 cases of `ecmp` |
| A passthrough stream is unchanged, and a cut never passes as whole | Kept |
| A lost connection is reset within 5 s | **Broken** once |

**The late reset.** A gateway was killed 0.7 s after it had handed its connections over. Sites wait 30 s for a successor, so a link got no reset before its client gave up. A test already had this case, and allowed 60 s with no mark.
It measures 30.0 s, and is now an open bug. Sites could stop waiting once a quorum finds the gateway silent, but a successor that is slow to start would then lose every connection. That was not tried.

**Where the check was wrong.**

- It took a cut passthrough stream for whole. Node reports an end when data and a reset arrive together, and did so without Seawall too. The judge now looks at the packets, and the next such case had a reset and no FIN.
- Its gRPC client changed a header between attempts, and rightly got `key_in_use`.
- `ecmp` again reported 11 rollbacks and 8 lifted rules, all while a machine was away and [could lose probes](independent-check.md#probes-behind-ecmp). All 11 came before their rule had been submitted, so they were lost probes. The 8 came within 4.5 s of a fault, and were not traced further.

## An hour's soak

`scenarios/soak.toml` ran twice over, for 3,600 s and 90 faults, on commit 4a3b8ec1 and three cores. It had `--scale 5000`, 12 sites, 1,000 rule changes a second and `retention_s = 300`.
That is 61 requests a second under a flood of 180,000 packets a second, so it says nothing of a large ledger. The run was valid, with 93.3% on time and 99.85% answered.

Promises 1, 2, 4 and 5 were kept, and all 7,900 connections that moved survived. **Promise 3 was broken once:** for 5 s the origins got 94.7% of their caps and not 95%, which is one request too few.
An application had been slowed, and [by default a slow one cannot use its cap](../../docs/known-issues.md).

| Anonymous memory in MB, the median and the most | Minutes 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
| --- | --- | --- | --- | --- | --- | --- |
| Controller | 12, 73 | 30, 79 | 31, 128 | 31, 59 | 29, 76 | 29, 57 |
| etcd | 31, 50 | 50, 73 | 56, 62 | 55, 64 | 52, 60 | 55, 61 |
| Gateway's supervisor | 35, 41 | 29, 41 | 37, 43 | 32, 41 | 33, 41 | 32, 41 |
| Shard | 11.5, 15 | 12.6, 15 | 13.1, 15 | 13.1, 15 | 13.2, 15 | 13.6, 16 |
| Site | 11.9, 15 | 12.1, 15 | 12.5, 14 | 12.7, 14 | 13.0, 14 | 13.1, 14 |

The first three level off, as do descriptors and disks, of which a gateway used at most 45 MB and a controller 268 MB. The medians of shards and sites still rose by about 0.5 MB in the second half hour, in rare steps of 1 or 2 MB.
The lab's own figure for a whole node went from 252 to 262 MB at gateways in that time, and swung between 220 and 339 MB at controllers. An hour cannot tell that from a slow leak.

## Upgrades

`tests/faults/test_upgrades.py` opens the disks and backups of 0.1.0, 0.2.0 and 0.3.0, and passed. But those meshes were stopped in good order, so they have no `unconfirmed`, and no open flow in `flows.log`.
So a mesh of 0.3.0, built from 6056eb3, was twice killed under traffic and started as 0.4.0.

| Stored | After the upgrade |
| --- | --- |
| 300 keys with accounts, and 10 with lost outcomes | All were replayed byte for byte, or stayed lost. None ran twice |
| `unread` and `unconfirmed`, for 9 requests | 9 permits were held, and 11 in the other run, until the server read on |
| `flows.log`, with 30 idle clients | All 30 were reset |
| Rules with expiry times, and a drain | The same, less the time that had passed |
| `regulars`, `known-addresses` | Every entry was kept |
| `partners`, `store-mark`, `store-promise`, `etcd/epoch`, `ledger-reach` | The mesh served keys and took writes with no hold or force. Their contents were not tested one by one |

Both releases then got the same config, with most of 0.3.0's keys, and about 60 commands and API calls. Exit codes and statuses were equal, and every metric of the three roles was still there.
The fields that `ledger lost` has dropped, and the new form of `resolve-all`, have their steps in the changelog. Certificates, `former_` keys and the AS map were not in that config.

## 101 requests under a cap of 100

`test_the_cap_holds_when_a_gateway_reboots_with_no_record_of_its_own` once read that. It freezes one of two servers, and 2 s later kills the gateway and takes its records. A loop did the same with other delays.

| Seconds from the freeze to the kill | 0.2 | 0.3 | 0.4 | 0.5 | 0.7 | 1 | 1.2 | 2, in 23 tries |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The fullest second | **106** | **104** | **102** | 98 | 100 | **101** | 100 | 70 to 100 |

The next run holds as many permits as the last copy at another node says, and copies leave every 0.25 s. A request that reaches the frozen server after that has no permit. The other server's unconfirmed requests are in the count too, and usually cover it.
At 2 s that margin was nil or one permit in 5 tries. So the documented limit gives just this symptom, and is very probably the cause, though it did not recur at the test's own delay. The test can therefore fail, rarely, and was not changed.
A young request's connection is reset by the kill and does not show in `ss`, so a look at the server's sockets misses it.

## A second reading

| Change | Finding |
| --- | --- |
| The promises and the checks, since 0.3.0 and in their new pages | None is weaker for what 0.3.0 did. Two sentences that the move had dropped are back. A hang that is now timed from a later packet still fails as a strict hang |
| An upload or a gRPC stream takes its place by its head | Looser than over HTTP/1.1, but new with HTTP/2, and an endless stream allows nothing else |
| A stream's 2 s began with its turn | Weaker than promise 3. The judge now times it from its arrival |
| The tests of order over HTTP/2 | Stricter: both excuses are gone, and detours and gRPC are new |
| A surge's longest wait, bounded at 1.5 s and not 1 s | The model gives 1.33 s. The target is 1 s again, as an open bug with a bound of 1.4 s |
| `await_commit` in the tests of damaged stores, and the split of `AgreeWithTheReference` | The assertions are the same |
| A quarter of `SlowSite`'s packets are handshakes | It follows a change of the product. The assertions are the same, and a new test has few handshakes |
| A bot of two streams, in place of one and of four | Narrower, but it hides nothing: both dropped cases passed on the final code |
| `replies_avoid` in the test of a lost withdrawal, and `reboot_with_no_record` | The assertions and delays are the same. The window before a reboot now has a bounded test of its own |
| The lab's clients give up on an attempt that fails over 30 s after a run's end | No score can rise, and that attempt is still judged. A few late retries are no longer cases |
| The model counts clean load and its retransmissions | Only where clients are weighted. No bound of a test changed |
| `ShardsNeeded` expects 11 shards only on 32 cores | It follows a change of the product, and a new test covers fewer cores |
