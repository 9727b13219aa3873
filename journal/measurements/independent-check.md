# An independent check of the promises

The lab's judge grew up beside the product and could share its blind spots. So a model that had read only the requirements
and the docs wrote a second client, application and judge, in [tests/independent](../../tests/independent). It uses the lab
as the world, and none of its checks.

## HTTP/2, IPv6 and inherited shares

A model that wrote none of these listed what the documents promise of them, and wrote [a client, application and judge](../../tests/independent/README.md#http2-ipv6-and-inherited-shares) before it read their code.
The mesh has three origins with a cap of 80, and six gateways. The applications are Node, an nginx that reloads every 3 s, and a server at an IPv6 address that refuses, resets or drops one request in four.
Gateways are frozen, cut off, made deaf or mute, killed, restarted on old or empty disks, and handed over, often beside a silent sibling or a frozen server. Some hand-overs are cut short.

There were 19 runs with 498 faults and 309,220 acknowledged requests. Six of them, with 89,735 of those requests, came after the mending of the order.

| Promised | Cases | Seen |
| --- | --- | --- |
| At most the cap in any second, whoever has inherited | 561 samples with an inherited share | Kept. The busiest second had exactly 80 in 16 runs |
| No payment runs twice or changed, and none that is refused runs | About 3,600 streams turned away by the application, besides nginx's | Kept |
| An answer is its own request's, and whole | All | Kept |
| A key replays over the other version, and the other family | 25,486 and 29,430 replays | Kept |
| No origin's address leaves | 12,364 answers that named one; 4.1 million frames | Kept |
| Streams arrive in order | 134,025 pairs | **Broken** 12 times, by up to 2.5 s, always behind a body over 256 KiB. Mended, and then kept in 41,415 pairs |
| Only a flooder is banned | Not judged; found in a log | **Broken.** The busiest source was banned once, though each of its payments waited 1 s or more before a retry |
| Excess waits at most 2 s | By a test of its own | **Broken** for streams: at a cap of 10, the last of 100 waited 10.1 s, and none was refused |

`tests/faults/test_http2_merchants.py` has the last two. Its merchant never retries, and was banned in 5 runs of 7. A pool of HTTP/1.1 under the same load was banned in neither of two, but was in the one run with an even 50 a second.

**What these runs do not show.** Other work filled their cores, so they say nothing of waits or of the cap's use. The client stalled for up to 22 s, and four of the fault runs acknowledged under 6,200 requests each. No site or controller
failed, though clients changed sites every 20 s. Passthrough, gRPC and a shard's death were left out, and no altered record has tested this judge. At the fickle server some keys were lost that never ran, as documented for a refusal that follows the PING's
acknowledgement or a long request. Runs with that server had up to 607 such keys, and the others 0 to 7.

**Where the client was wrong.** It took two cut answers for whole, in the millisecond in which a deaf gateway's other clients were reset. After a GOAWAY, Node 20 ends the streams of a reset connection with no error, which it also does without Seawall.
The client now watches its socket.

**101 of 100.** `test_the_cap_holds_when_a_gateway_reboots_with_no_record_of_its_own` once read that on full cores. Its server stamps a request before it confirms it, so a late stamp alone cannot explain that. Six instrumented runs all had 100.
The next run held 0 to 4 permits more than lay unread, and the youngest unread request was 0.37 s old at the kill. So the likely cause is the documented one, a request too young for the copy at another node. That was not confirmed.

### What had been loosened for them

| Change | Finding |
| --- | --- |
| A stream's 2 s start when the one ahead has arrived | As for a pipeline, but it hides the wait above, since a client of HTTP/2 sends side by side what would have had a connection each |
| A stream that GOAWAY turns away is no refusal, and may leave a hole | Justified: it must never have run, and its key must be free. A needless GOAWAY costs only the score |
| Java's failures at a GOAWAY, and a restart's reset of a gRPC stream | Bounded, and now marked as open bugs |
| A new mesh on a trial's disk needs `force-keys` | Justified: it closes a double charge, and the test asserts the refusal too |
| `ACleanAnswerKeepsItsCodedBytesAtAnySize` checks `Content-Length` only within 5 s | Justified by the product's hold of 5 s, and the bytes are always checked. A slower search would go unnoticed |
| `AnAnswerThatCannotBeSearchedIsWithheld` waits 100 s | Only patience; it still requires the 502 |
| `ReusedPorts` | Its excuse is gone again, with the bug |
| A certificate's alert follows the time at which it is overdue | A change of the product |
| IPv6 in the lab | No check is looser. The lab's origins have no IPv6 address, so it looks only for IPv4 ones |

## The last run

This is the last run of the schedules, which came before the check above.

Gateways had become a supervisor and shards with their own TCP and TLS records, the cap had a new proof of reading, and a site could be several
machines. A model that read neither Seawall's code nor the lab's judge listed what the documents promise of those parts, and wrote five schedules.

| Promised | Schedule | Seen |
| --- | --- | --- |
| A dead shard's clients are reset, and no others. The gateway stays in order | `shards`, `guests`, `rough` | Kept |
| Its requests run at most once, and its successor frees the keys that it had not sent, also while ranges move | `shards`, `guests` | Kept. Every key that ended as lost had reached an application |
| A frozen shard is replaced, and its clients are reset within 5 s | The same | **Broken**, and [mended](#a-frozen-shard) |
| A detour to a frozen host gets 502 in about 1.6 s, and a refusal comes within 2 s | The same | **Broken**, and mended |
| Bytes arrive whole and in order as a connection moves between the fast path and the kernel; a half-close is answered | `mixed`, `rough` | Kept: 1,152 MB and 942 half-closes, at up to 20% loss each way, with TLS and without |
| A machine's loss costs no connection. A frozen one withdraws within 1.7 s, and never serves stale rules | `ecmp` | Kept: 1,505 cases, and 1.57 s at most. See [the probes](#probes-behind-ecmp) |
| At most the cap in any second, and 95% of it under excess | `nginx`, `slow`, `sluggish`, `shards`, `frozen` | **Broken** |
| No refusal under 90% of the caps | `rush` | **Broken** in two runs of three |
| 95% of connections survive a move | `lossy` | **Broken** there, and in no other schedule |

There were 30 runs, each alone on an 8-core virtual machine. They had 638,776 acknowledged requests, 644,636 SYNs owed a drop, 10.8 million packets
and 8,553 cases of survival. **None had a duplicate, a wrong, reordered or damaged answer, a stale rule or a leak.** The product changed meanwhile,
so each column is a commit, from the oldest. A cell is one run unless it names two. A span is 5 s in which under 95% of the caps was used, and the least use follows.

| Schedule | ad5c08c | 491f4cb | 8dff9c2 | 35a526d |
| --- | --- | --- | --- | --- |
| `nginx` | **121** at two origins | **121** at two; 1 span, 94.8% | Kept | One run kept. The other had **121 and 123**; 2 spans, 94.2% |
| `slow` | 36 spans, 87.7% | | 69 spans, 85.9% | 12 spans, 93.6% |
| `sluggish` | 38 spans, 87.3% | | 44 spans, 85.9% | |
| `rush` | 124 needless refusals | | Kept | 14 needless refusals |
| `shards` | 2 late resets; 16 late refusals; 10 spans, 93.2% | | 15 spans, 87.1% | |
| `guests` | 8 late resets | | Kept | |
| `frozen` | | 5 spans, 92.9% | | |
| `lossy` | 40 of 647 cases lost | 62 of 587 lost; 2 hangs | | |
| `ecmp` | 19 reports, from lost probes | | | |
| Kept too | `mixed`, `detours`, `disks`, `quorum` | `rough`, `cap`, `origins`, `sites` | `rough` | |

`slow`, `sluggish`, `rush`, `detours`, `disks` and `quorum` in the first column ran on a build from just before that commit, and with the judge as it was.
One more run of `nginx` is not counted, because nginx did not start.

### A frozen shard

Its supervisor killed it after about 5 s, so its clients' resets took up to 5.99 s. Nor did a home notice that its host's shard had stopped: detours
waited 5.4 s for their 502, and were still sent there. After a freeze of 2.5 s, 16 requests at other gateways got their 503 up to 3.3 s after they were sent.
8dff9c2 notices both sooner, and neither schedule then showed any of this.

### What is still broken

- **Over the cap.** In three of five runs, 121 requests reached nginx within 0.989 to 0.999 s, and once 123. Each time that origin had no frozen worker.
  The times are nginx's own, which it reads once in each turn of its loop. So the record cannot tell a late read from an early stamp. The plain application never saw over 120.
- **The cap unused.** It happens with answers of 0.3 and 0.5 s too, and not only near 2 s. `shards` fell from 93.2% to 87.1% in a burst with no fault, across a change of admission.
- **`lossy`.** The flood is up to eight times all capacity. The first release lost 20 of 500 cases, and hung 8 connections. Now the deadline for a stall ends them
  instead, and more of them: 88 and 162 resets, beside 26 and 62 first requests that were reset after some of their bytes had been acknowledged. In the first run 6 more resets came 6 to 33 s after the flood,
  on a clear path, five of them within 2 s of progress. That fits the rule for a trickle. Of the second run's hangs, one request arrived whole after 79.9 s, and the other drew no packet at all.

### Probes behind ECMP

The judge takes a round of probes for whole if its first and last were answered. A site's machines each get some of them, so that no longer holds while one is dead or frozen.
All 6 reported rollbacks came before their rule had been submitted. 8 of the 13 lifted rules came within 1.5 s of a fault, before the machine was withdrawn. The other 5 came 2.6 to 3.4 s after a freeze, and 1.2 s
or more after that machine's withdrawal. The site had just withdrawn from two neighbours on all its machines, so the lab may have dealt their traffic to the frozen one too; that was not confirmed.
Those reports now have an ending of their own, and still fail the run.

### Changes to the judge

| Change | Effect |
| --- | --- |
| A connection's gateway and shard come from its receipts too, since the fast path shows nothing to a tap in the kernel | Known for 98% or more, and 91% in `lossy`. For the rest, any gateway's fault excuses a reset |
| A shard's death excuses only that shard's connections, and leaves the gateway in order | Stricter. It had counted as the whole gateway's |
| A frozen shard excuses its own clients' refusals, and their resets after 3 s | The same as a paused gateway |
| A machine's fault is a case for survival, and excuses nothing | New |

`doctor.py` altered a record of `sites` in 74 ways, and the judge named each.

## After detours and the new ledger

Keys, hiding, admission, detours and the ledger had just been rewritten. A model that wrote none of that brought the check up to the
new documents before it ran anything, and loosened nothing afterwards.

| New in the check | Why |
| --- | --- |
| Declined attempts, strangers who repeat a key, other accounts, 2xx leaks, answers that only look like leaks | The new promises about keys and hiding |
| A tap in each gateway's TCP stack | After a detour, a receipt names the host and not the connection's gateway |
| A 503 within 2 s; use of the cap with answers of up to 2 s, where it was 50 ms | Promise 3 |
| No refusal while one origin is down and a gateway elsewhere restarts | A sibling now stands in as a voter |
| One excuse: an answer may be cut when its host or its application dies | It could not happen before |
| `detours`, `upkeep`, `controllers`, `nginx` and `sluggish` | Schedules for all that |

Ten schedules ran once each on commit fe61c01, on an idle 8-core virtual machine each. They had 239,003 acknowledged requests, of which 14,262 ran away
from home; 9,619 declined attempts; 1,377 repeats by strangers; 197,021 SYNs owed a drop; 4.6 million packets and 10,364 leaky answers; and 2,544
cases of survival. **Promises 1, 2, 4 and 5 had no violation. Promise 3 was broken in five of the ten.**

| Schedule | Verdict on fe61c01 | Cause |
| --- | --- | --- |
| `cap`, `frozen`, `ledger`, `origins`, `rolling` | Kept | `frozen` had failed before there were detours |
| `nginx` | **Over the cap** at every origin: 124, 137 and 128 of 120 | See [below](#real-servers-that-freeze) |
| `slow` | **36 spans** with the cap unused, down to 66% | They begin as a whole origin drains under excess demand. The first release used its cap then |
| `sluggish` | **27 spans** at 88 to 95%, and 1 refusal after 2.5 s. A client stalled for 1.1 s | Answers of 1.9 s. Those of 0.5 s were fine |
| `rush` | **25 needless refusals**, at 89% of the caps | Those that were looked at fell in a gateway's drain. The first release refused none |
| `quorum` | **9 refusals** after 2.5 to 3 s | They came as the ledger's majority returned |
| `nginx`, `sluggish`, `rush` | Also **46 failed connects** | [A nudge](#a-nudge-broke-connect), since mended |

Others ran on 3 cores of a busy machine, where clients stalled for up to 3 s. The judge fails such a run, so these say little about timing. None had a
duplicate, a wrong answer or a leak.

| Schedule | Commit | Acknowledged | Violations besides stalls |
| --- | --- | --- | --- |
| `detours` | b10d051 | 8,505 | None, and no stall. The taps began late, so any gateway's fault could excuse a reset |
| `detours` | 2243236 | 8,062 | 20 failed connects |
| `upkeep` | 60698e3 | 9,827 | None. No request got 503, with an origin down and a kept, an old and an empty disk elsewhere |
| `controllers` | 7a4e4d9 | 8,887 | 44 failed connects. 3 handshakes were reset 5 s after a gateway had restarted, for no known cause |
| `controllers` | f412991 | 9,413 | None |
| `amnesia` | f412991 | 9,643 | None |
| `backoff` | f412991 | 10,150 | **2 first requests reset** with their gateway well, on a path that lost packets after every site had restarted. Both were being nudged, so the deadline for a stall is the likely cause |

Bursts do not fit on 3 cores: two runs of `nginx` stalled their clients for 7 s, and show nothing. `doctor.py` has five new alterations, which the judge
named in a record of `controllers`; its whole set was not run again. Nor were `bursts`, `disks`, `lossy`, `rules`, `shed`, `sites`, the random
schedules, or any on several machines.

### A nudge broke connect()

A stalled handshake had begun to get an ICMP nudge within about 0.2 s. Linux keeps that as a soft error, and `getsockopt(SO_ERROR)` returns it. A
non-blocking connect asks just that, so a client whose event loop was busy lost a healthy connection. The lab's own clients never showed it. A client that
has sent nothing now gets only TCP probes.

### Real servers that freeze

By hand on 60698e3, with one gateway, a cap of 120, and 400 clients that each asked once a second. Each freeze lasted 5 s, and was tried once.

| Server | Frozen | Busiest second |
| --- | --- | --- |
| nginx, 4 workers on one socket | All; one | 120; 120 |
| nginx, 4 workers with `reuseport` | All; three; one | 120; 120; **135** |
| Node's cluster, 3 workers | All; one | 119; **122** |
| A poller with 8 threads | Every handler, on a lock | 119 |

A healthy worker answers the probe, so the requests that lie unread at the frozen one give their permits back, and arrive on top of a full cap.

### Other inputs, by hand

curl and raw sockets tried about 90 variants of the first release's wrong answers, before a Node application: other credentials, statuses, key fields, cut
uploads, codings, forged fields, a CRL, two key types, list files and `explain`. One was wrong. A host's bare name, such as `web-10-1-2-3`, passed unmasked. It is
now masked in a field. In a body it stays, since it may be an order's number.

### What had been loosened

The same model read every change to the lab's judge and to existing tests' expectations since ea4fce2.

| Change | Finding |
| --- | --- |
| Stall deadlines of 25 and 70 s became 5 s; silence of 3 s became 2 s; the survivors' share | Stricter |
| An application slowed past 2 s had no live cap | Looser, and undone for refusals. The lab's slow application still reads. With answers of 4 to 6 s at one origin and 75% load, one run on 3 full cores had 5 refusals in 18,000 cases, 2 of them needless |
| A 503 for an attempt that the application had declined was not "refused but received" | Undone |
| The cookie's top MSS, 1,440 to 1,340 | A change of the product, with a new test of every window scale |
| The tests of hiding | Bare numbers, hex, `10_1_2_3` and lists of octets are no longer masked, on purpose. Bare host names went with them, as above |
| Admission's tests | Six limits had moved with the product. Four are back. After a 6 s hold-up, up to 35 refusals are allowed where there were none. Newcomers refused after their handshake may be 10 to 110% of those refused at the SYN, where it was under 1% |
| The ledger's tests | Each removed case has a successor, and the simulation has more faults |

One report of the lab's judge was its own error. It took a bare ACK after a loss for the whole request, and called the wait for the lost bytes "excess kept
waiting". It now waits for those bytes. That took the 3 such reports from one record, and left its 2,114 others.

### After the repairs of admission

Seven schedules ran again on `2e0f8dd`, each on 8 cores. `quorum`, `backoff` and `disks` were clean. `nginx` went from three seconds over the cap, at up to 137, to one at 121.
`rush` went from 25 needless refusals to 4. `slow` and `sluggish` had as many spans with the cap unused as before, 36 and 27.

In the lab, `slow-app` was 0.7 points behind the same run with doubled caps on seed 41, and 0.1 ahead on seed 42, before a probe's word became provisional. Afterwards it was 8.8 and 2.2 behind,
on seeds 43 and 44. Those runs filled their cores, so we do not know how much of that is the change.

## The first release's last run

A model that had not read Seawall's code ran the check on commit 2265bae. It ran the 16 schedules other than `machines.txt`, and
`chaos.py` 13, 32, 41 and 42, once each. Each run had 6 sites, 3 origins with a cap of 120, and clients in 10 networks. They ran
three at a time on one 32-core AMD EPYC virtual machine, on 8 cores each. All 220 events were carried out, no client stalled for 1 s, and no tap missed a packet.

**17 runs had no violation. `slow.txt`, `frozen.txt` and `lossy.txt` failed.** Promises 3 and 5 are broken there.

| Promise | Cases | Violations |
| --- | --- | --- |
| 1. Exactly once, in order | 387,365 acknowledged requests; 17,781 keys sent more than once; 24,073 replayed answers; 50,413 pipelined pairs | 0 |
| 2. Rules | 5,695 acknowledged writes; 530,376 SYNs owed a drop and 152,906 owed a pass; 4,889 open connections stopped; 2,441 listings | No stale site, rollback or lost rule. **23** reports in `lossy.txt`, which lost probes explain |
| 3. The cap | The busiest second had 120 receipts | 0 |
| 3. Refusal | 96,614 refusals; 93,964 accepted connections | **30** in `frozen.txt`, **5** in `lossy.txt` |
| 3. Use of the cap | 294 spans of 5 s with excess demand | **2** in `slow.txt` |
| 4. Hidden origins | 5,632,249 packets scanned; 17,912 answers in which the application named its address; 20,280 knocks at gateways | 0 |
| 5. Survival | 9,331 cases. 20 of the 500 in `lossy.txt` were lost, and none of the other 8,831 | **10** in `lossy.txt` |
| 5. Clean endings | 3,624 connections cut, and 39 timed out | **8** hangs and **5** resets in `lossy.txt` |

### Each violation

In `lossy.txt` the flood is four and then eight times all sites' capacity, so no steering can clear the links.

| Run | Violation | What the record shows | Cause |
| --- | --- | --- | --- |
| `slow` | 2 spans with the cap unused | 1,709 receipts of 1,800, where 1,710 are owed, early in a burst with answers of 35 ms | Seawall's. A [known limit](../decisions/admission/cap-shares-and-door.md#limits-as-built) |
| `frozen` | 30 needless refusals | 28 connections at an origin that was frozen for 82 s waited 5 s and got 503, with a close. Demand was 79 to 190 a second, and the other origins had caps of 240 | Seawall's design. A request cannot leave its connection's origin |
| `lossy` | 22 silent sites | A network's probes got no answer for 3.6 to 11.3 s. The site's links passed 3 to 10% of the flood then | The full links. The judge cannot tell that from a silent site |
| `lossy` | 1 lifted rule enforced | One probe went missing in four rounds, while 44% of those that no rule covered did. It was answered before and after | The same |
| `lossy` | 4 needless refusals | No byte of the TLS hello was acknowledged, and a reset came 20 s after the SYN-ACK. The paths delivered 1 to 27% | The links, and Seawall's [reset of a stalled handshake](../../docs/internals/connections.md#stalls) |
| `lossy` | 1 handshake ignored | The hello was sent 10 times in 80 s, and drew nothing. By the probes, the chance that all were lost is 0.5% | Probably the links, since a run has thousands of handshakes. Its packets' fates were not recorded |
| `lossy` | 5 resets with the gateway well | A request had waited 61 to 78 s, and made no progress for 20 s or more. The paths had delivered 1 to 27%. One had been clear for 10 s, but its client sent nothing again | Seawall's reset of a stalled connection, which comes in place of a hang |
| `lossy` | 8 hangs | Large uploads were still advancing when their clients gave up at 80 s, with 22 to 139 kB unsent. Five clients paced themselves at 156 to 2,977 bytes a second, four of them on a path that had cleared | The loss and the clients' own TCP. Seawall does not reset a slow sender, a [known limit](../decisions/flows/stalled-connections.md#limits-as-built) |
| `lossy` | 10 reports of too few survivors | 80 to 94.7% survived. Three reports are of one event. 14 connections were lost: those 5 and 8, and one that was never heard | As above |

The judge excused these:

- 31 more requests and 32 TLS handshakes timed out in `lossy.txt`, as did 437 SYNs in three runs. It could not show that any of their packets arrived.
- 4 SYNs that were owed a drop passed at a site that had withdrawn.
- Four bytes of ciphertext or TCP header matched an address 5 times.
- 47 of the cut connections read an end of file, not a reset.

### The judge's strictness

The model compared the judge with the second round's, clause by clause. Four places were still looser, and it closed them. For each, `doctor.py`
now has an altered record that the judge had missed.

| The judge had let pass | Now |
| --- | --- |
| Unacknowledged writes after a controller restarted while another was down | It counts as in order after 10 s |
| A refusal, if earlier requests were *served* in a bunch | Demand counts when it was sent |
| An unused cap, if a gateway that was out of order served and made up the sum | Origins that no fault touched are also judged alone |
| A refused key that ended as lost, if a 409 `key_held` came between | A violation |

The records showed three more excuses that the requirements do not give. These went too, and the table above counts the result.

| The judge had let pass | Violations added |
| --- | --- |
| A connection's first 503 at a frozen application | 30. `frozen.txt` had passed |
| A timeout of an upload that was advancing, if one packet was in flight. It counted as "at a dead site" | 3 hangs, and 5 reports of too few survivors |
| A handshake's timeout on a lossy path, however likely it was that a packet arrived | 1 |

The second round's judge also read all 20 records. It reported more only during a freeze, or while an application took 1.5 s, which it
does not know of. `doctor.py` altered the record of `sites.txt` in 67 ways, and the judge named each.

### On separate machines

Another model that had not read Seawall's code ran the same commit and judge on four AMD EPYC virtual machines. One had 8 cores and the clients.
The others had 4 cores and an origin each. Sites and controllers were spread over them. The machines' network is a tunnel that uses their cores,
with an MTU of 1,500. Each of six runs was made once. All 37 scheduled events were carried out, no client stalled for 1 s, and no tap missed a packet.

| Run | Faults of the machines |
| --- | --- |
| `machines.txt` | 4 power cuts that dropped unsynced writes: of one origin's machine, of two, and of all three. 2 pauses. 4 partitions, two of them one way |
| `machines.txt`, harder | 6 power cuts: two of all three, and others during a partition, a pause, a burst and a recovery. 3 pauses. 5 partitions, two of them one way. Links lost 2% of packets, duplicated 2% and reordered 5% |
| `rush.txt` | The origins' machines sent everything 35, 55 and 125 ms late, on top of the lab's delays |
| `cap.txt`, `origins.txt`, `sites.txt` | None but the schedule's |

**Five runs had no violation. The harder one failed, with 3 reports of a rollback.** Lost probes explain all three.

| Promise | Cases | Violations |
| --- | --- | --- |
| 1. Exactly once, in order | 136,588 acknowledged requests; 6,880 keys sent more than once; 8,674 replayed answers; 16,161 pipelined pairs | 0 |
| 2. Rules | 1,722 acknowledged writes; 159,948 SYNs owed a drop and 49,813 owed a pass; 1,685 open connections stopped; 798 listings | **3** in the harder run |
| 3. The cap | The busiest second had 120 receipts | 0 |
| 3. Refusal | 26,105 refusals; 44,621 accepted connections | 0 |
| 3. Use of the cap | 64 spans of 5 s with excess demand. The least use was 98.2% | 0 |
| 4. Hidden origins | 1,955,496 packets scanned; 6,337 answers in which the application named its address; 7,098 knocks at gateways | 0 |
| 5. Survival | 4,479 cases, and none was lost | 0 |
| 5. Clean endings | 3,178 connections reset, and none timed out | 0 |

In each report a probe went missing twice running and was then answered. In two, no rule for that port had been submitted yet.
In the third, the next port down was answered both times, and the same rule covers it. So the cause is the links' loss.

The judge excused these:

- 886 requests got 503 `ledger_unavailable`. 835 were under `machines.txt`, where most origins were often out of order, so those runs say little about needless refusals.
  The other 51 were in `rush.txt`, when a gateway restarted while another origin was dead. Nobody was refused during its rushes.
- 125 SYNs timed out, 118 of them in the harder run. After its last power cut the machines returned over 14 s, and no site announced until all were back,
  since a store that has lost its quorum [waits for every controller](../decisions/store/etcd-behind-the-mesh.md#old-disks).
  A rule write waited 23.7 s then, and each network had no route for about 20 s.
- 19 SYNs that were owed a drop passed at a site that had withdrawn.
- Four bytes of ciphertext or TCP header matched an address 3 times.

The judge has a blind spot here. After one partition, the first machine recorded a withdrawal just after two sites had announced again.
The judge took them for withdrawn for 16 s, and would have excused a stale rule there. Without such withdrawals, both records of `machines.txt` give the same verdicts.

## The third round

Another model compared the judge with the requirements, again without reading Seawall's code, and found these excuses too wide.

| The judge had let pass | Now |
| --- | --- |
| Any timeout, if one probe in 6 s was lost, or the site had any partition | A hang if the client was nudged, or if the probes make it 99% sure that one of its packets arrived |
| Those timeouts as "at a dead site", and so outside the 95% | Lost, unless no packet had any chance |
| A connection that still waited at the run's end, or whose answer did not parse | A timeout; a violation |
| A reset that the client did not accept, as timely | The time is when the client's read failed |
| A reset within 10 s of a gateway's fault, or after a machine's pause of 0.6 s | 5 s, and 3 s |
| A first request's 503 while any gateway had any fault; a reset SYN near any fault of its site | Only where one was cut off, paused or had a full disk |
| A reset after a plain handshake, which was not counted as a refusal | Counted |
| Replays and blocked requests as demand | Demand is what was served or refused |
| An unused share at a draining or degraded gateway, or beside a dead sibling | Judged |
| Any number of addresses in TCP's header | Not at the same place on two connections |

It also checks now that some site announces, that a cut answer is a prefix, that no unused key gets 409, and that its taps missed
nothing. `doctor.py` altered a record in 50 ways, and the judge named each. Four schedules were new: `lossy`, `rush`, `slow` and `frozen`.

### What it found

On f630545, on a shared machine with a load of 20 to 100. Clients often stalled for 1 to 3 s, so the spans in which 86 to 95% of the caps were
used show nothing either way. The findings below do not depend on that.

| Finding | Evidence |
| --- | --- |
| **Over the cap.** A frozen application woke to its gateways' old requests and their new ones, after they had restarted or timed out | 231, 239 and 239 receipts in a second, with a cap of 120. With [knocks](../../docs/internals/admission.md#permits), 120 |
| With one voter down, two attempts with one key that raced both waited 2 s, and neither ran | 3 needless `ledger_unavailable` in `rush.txt`, 1 in `chaos.py 32` |
| Connections at a frozen origin were refused again and again, and not sent to the origins that had room | 150 repeated 503s, on one connection for 75 s |
| Behind links that delivered a few percent, connections were nudged and still timed out with no reset | 6 and 4 in two runs of `lossy.txt` |
| The first cure for that, a reset after 20 s without progress, lost more connections | No hang, but 48 of 551 cases lost, against 21 of 604 and 8 of 664. One first request was reset unanswered 2.5 s after the flood ended, which is half-accepted |

With applications that answered in 35 ms, 10 spans in `slow.txt` used 91.4 to 94.7% of the caps, and no client stalled then. The permits allow
96.6% at best. The machine was busy, and the applications' true answer times were not recorded.

When a worker is killed its clients read an end of file, not a reset (48 in `disks.txt`). The judge accepts that, since every answer here has a length.

### Where the third judge was loosened

After runs had failed, the third round took these reports for the judge's own errors, and excused them. That was wrong: the requirements give
no such excuses. All have since been removed. A violation's name now says what the circumstances were, and the run fails.

| The failure | The excuse that was added, and is gone |
| --- | --- |
| Uploads crawled for 80 s after a flood had ended. The clients' own BBR was pacing at 550 to 710 bytes a second, with the gateway's window open | Such a timeout was no hang |
| Resets after 20 s on a lossy path were reported as groundless or half-accepted | The judge had allowed them after 30 s, and then allowed them after 15 s |
| On a lossy link, two lost probes looked like a rule, and the next answer like a rollback | That test needed 5 s without loss |
| The judge expected a quorum from a restarted controller while another was down | Such a controller had no vote |

That judge also excused a silent site under a flood, and judged survival only over all the networks that an event hit.

## The second round's last run

Each run had 6 sites, 3 origins with a cap of 120, and clients in 10 networks, and took three to four minutes. On one machine,
the 12 schedules other than `machines.txt` and `chaos.py` 5, 13, 21 and 22 ran two at a time on 8-core virtual machines. The four
machines had 4 cores each and an MTU of 1,500. Under `machines.txt` they lost power with their unsynced writes, singly and
together, and were paused and partitioned, also one way; in the harder of two such plans their links also lost, duplicated and reordered packets.
The other schedules bring the lab's own faults.

The last commit, 559203f, came too late for the whole set on four machines. It got the harder plan and `cap.txt`. 7bad0ac differs from it
only in how soon the ledger flushes its write-ahead log, and got both plans and six schedules. Every run was made once.

| Cases | One machine, 559203f, 16 runs | Four, 559203f, 2 runs | Four, 7bad0ac, 8 runs | Violations |
| --- | --- | --- | --- | --- |
| 1. Acknowledged requests | 266,491 | 62,554 | 147,750 | 0 |
| 1. Keys sent more than once | 14,829 | 2,449 | 7,939 | 0 |
| 1. Pipelined pairs | 36,843 | 8,616 | 20,735 | 0 |
| 2. SYNs owed a drop | 430,345 | 53,428 | 240,236 | 0 |
| 2. Open connections stopped by a rule | 4,139 | 542 | 2,449 | 0 |
| 2. Listings searched for a lost rule | 1,790 | 254 | 1,078 | 0 |
| 3. Receipts in the busiest second | 120 | 120 | 120 | 0 |
| 3. Refusals | 47,605 | 18,306 | 18,420 | 0 |
| 3. Accepted connections | 56,484 | 10,493 | 29,752 | 0 |
| 3. Spans of 5 s with excess demand | 96 | 36 | 23 | **3**, on one machine |
| 4. Packets scanned | 3,988,478 | 893,723 | 2,224,004 | 0 |
| 4. Answers in which the application named its address | 12,233 | 3,065 | 6,584 | 0 |
| 5. Connections that moved or whose site was hit | 8,853 | 1,073 | 5,611 | 0, and none was lost |
| 5. Connections reset | 3,626 | 794 | 2,706 | 0 late or groundless |

- **The cap was not used in full.** In `cap.txt`, three overlapping spans between 68 and 76 s used 94.6 to 94.7% of the caps, where 95%
  is promised. Every gateway was in order and refusing. The machine was busy, and clients stalled for up to 0.7 s then, but the cause
  is not known. That schedule passed on 7bad0ac, and on four machines.
- In four of these runs a client stalled for 1 s or more, which the judge fails: `cap.txt` (at 101 s), `quorum.txt` and `chaos.py 21` on one
  machine, and `cap.txt` on four with 7bad0ac. Their cases are in the table, and their timing is weaker evidence. In one run a clock jump fell while its
  machine had no power, and was not carried out.
- 61 SYNs that were owed a drop passed at a site that had withdrawn. The promise covers only announcing sites.
- One connection on 7bad0ac timed out while its client's probes found no working path, which is no hang.
- The same 16 runs on one machine with 7bad0ac had 267,215 acknowledged requests and 9,191 cases of survival, and no violation
  once the judge knew [how long a drain lasts](#where-the-second-judge-was-wrong).
- `doctor.py` altered one record in 29 ways, and the judge named each.

## What the second round added

The first round, at the end of this page, ran on one machine and left out whole clauses: the 5 s limit on resets, needless
refusals, use of the cap, lost rules and unacknowledged writes. It also excused any reset near a fault of *any* gateway. The
second judge checked those clauses. It excused a reset only if the connection's own gateway ended or was silent for about 3 s, and
a timeout only if the client was retransmitting while its own probes found no service. Full disks, killed workers, BIRDs and
etcds, reloads, handovers, plain HTTP, clients without timestamps and random schedules were new too.

The check uses `seawall-lab node` everywhere, so one machine and several take the same path. The lab does not start until its
own application has answered it, so the check's application sits behind two further services.

## What the second round found

Before the last run there were 32 runs on one machine, one in three namespaces and 14 on four machines, while the product was changing.

**Hangs after a real power cut.** On 77f2deb, the three machines with the origins and four of the six sites lost power
together, and with it their unsynced writes. 54 open connections then got no reset in 80 s, on paths that worked, and one more
hung in its handshake. The two sites that had stayed up knew those connections and probed them. But the clients' routes led to
restarted sites, which knew nothing and dropped their packets. The lab's `power_off` keeps unsynced writes, so no run on one
machine had shown it. Gateways now sync `flows.log` every second and take ended runs back from sites. The same cut on b21d974
gave no hang.

**A collapse that was the lab's.** With links that both duplicated and reordered packets, one origin's gateways won no claim for
13 s and refused about 1,000 requests, in three runs of three. Either impairment alone did nothing. Small tunnelled requests and
the check's beacons crossed the same links on time, so the checker blamed the mesh's ordered messages. That was wrong. The
lab's trunk sent full-sized packets as IP fragments, and late duplicates filled the receiving kernel's reassembly memory, so only
large packets died. The trunk now cuts packets itself. On 9198129 the same links gave no such refusal, where there had been 799.

**A slow return of etcd**, since [explained and mended](../decisions/store/etcd-behind-the-mesh.md#coming-back-took-22-s), but for the panic, which has not come again. On c102ffa, a controller whose etcd was killed still had no vote 20 s later.
A second such kill then left rule writes without a leader for 14 s. One etcd panicked during that recovery, and rejoined by itself.

Failures on a machine that other work had overloaded, which show nothing either way:

- `disks.txt` gave 360 needless refusals. A restarted gateway took 22 s to begin running, while another lab on that machine also stood still for 16 s,
  so two origins lacked a voter where the judge counted one. Later runs of it gave none.
- Two runs left the cap unused for 5 and 16 spans, one had 6 needless refusals, and one had a reset after 5.3 s. In each, the clients
  themselves stalled for about 2 to 5 s. The judge now fails a run in which a client stalls for 1 s.

## Where the second judge was wrong

- It called 18 resets late. Each client's first packet had reached a site that lost power within 2 s, and the reset came within 3 s
  of its return. A path must now work for the whole 5 s. The model that mended the hangs read this change and agreed, and the 54 hangs
  are still reported.
- In `chaos.py 13` it reported the caps unused, down to 90.6%. One gateway was draining all that time, for 95 s, and the judge had
  ended the drain at the schedule's 15 s. [promises.md](../../docs/concepts/promises.md) leaves a draining gateway out of the live caps, and the judge
  was changed to do so too, until the third round. The fact remains that an origin with a draining gateway did not reach its cap, while the sibling refused requests.
- It reported a stale site just after a paused machine woke. The site's own neighbours had its withdrawal; only the first machine's copy
  of the routes showed it announcing. The judge now believes the neighbours.
- It took the last packet heard for a connection's last sign of life, but sites probe the connections of dead gateways. So it
  missed the gateway's fault, and called the resets groundless.
- It reported a silent site where a past withdrawal was still on its way through the internet, and where the client itself had stalled.
  The first cure excused far too much, which `doctor.py` showed.
- It flagged the sites' ICMP errors, which come from the public address, as leaks.

## The first round

### What was run

Seven schedules of about three minutes, with 70 events in all, on commit eb32471. Each had 5 sites, 3 origins with a cap
of 120, and clients in 10 networks. Sites, gateways and controllers were killed, paused, cut off and powered off, and came
back with kept, empty and old disks. Four schedules had a flood, of 45,000 to 135,000 packets a second. They ran side by
side on a shared 32-core machine. Nothing here shows 60 sites or 50,000 rule changes a second.

| Promise | Cases | Violations |
| --- | --- | --- |
| Exactly once, in order | 105,193 acknowledged requests; 7,099 keys sent more than once; 10,262 replayed answers; 15,783 pipelined pairs | 0 |
| Rules | 1,973 acknowledged writes; 189,584 SYNs owed a drop and 51,156 owed a pass; 1,771 open connections stopped by a rule | 0 |
| The cap | The busiest second had 120 receipts; 19,767 requests refused as over the cap and 7,219 SYNs reset; 29,095 accepted connections | 0 |
| Hidden origins | 1,527,709 packets scanned; 4,774 answers in which the application named its address, in a header or an error page | 0 |
| Survival | 2,663 times an open connection's route moved or its site was hit, and none was lost. No client hung | 0 |

- 2,309 connections were reset, all in the schedules with faults at gateways. Those are no cases for survival.
- Four bytes of TCP header or ciphertext matched an address four times. The judge puts that down to chance.
- `doctor.py` altered one record in 17 ways, and the judge named each.

### What it found

The schedules found no violation on that commit. Single `curl` requests to an application with
22 odd answers found these on 44a8a91:

| Finding | Now |
| --- | --- |
| A request with `Connection: Idempotency-Key` lost its key before the ledger saw it, so its repeat ran a second time | 400 `bad_key` |
| An error page in UTF-16 showed the application's address | Replaced, and the schedules ask for one |
| The README promised hidden addresses without exception, but the body of a 2xx answer passes untouched | Still so, and the README's limits say it |

Two more things were seen, which break none of the five promises:

- On 6112c99, in a run that killed gateways, 10 of the 15 keys left at `key_outcome_lost` had never reached an application.
  [The ledger](../decisions/ledger/ledger-claims.md#limits-as-built) allows that, and each needs an operator.
- On 44a8a91, the slowest of 5,540 `ledger_unavailable` answers took 5.1 s from the client's sending, where ledger.md says 4 s.
  That includes the path and any upload, which the record cannot separate.

### A repeat on 250fef1

The same seven schedules gave 98,719 acknowledged requests, 161,856 SYNs owed a drop, a busiest second of 120 and 1,420,156
scanned packets, with no violation of the first four promises. Survival was 3,104 of 3,115 cases, and at least 95% in each event.

The judge did report two hangs, in `sites.txt`: two clients waited 80 s and got neither an answer nor a reset. Each had sent
just after its site lost power. Probes show that their networks then had no service three times, for 6 to 17 s: that outage,
the kill of every site, and a spell with no route. TCP's doubling waits fit those gaps. The lab saw one retransmission find
no route at 49 s, and the other client's request arrived, once, at 81 s. The remaining retransmissions were not recorded, so
the cause is inferred. If it is right, [promises.md](../../docs/concepts/promises.md#5-connections-survive) counts these as lost but not
as hangs. The judge of that time was stricter. It now records each retransmission and draws the same line.

### Where the judge was wrong

- It first reported a stale site: for a second after a partition healed, a site passed SYNs by rules 15 s old. The neighbours'
  record showed that it had withdrawn, and it announced only after catching up. The promise covers announcing sites, so the
  judge now counts such probes apart. There were 14 then, and 1 in the run above. A blocked source can therefore get through
  a withdrawn site until its route moves.
- It took four probes missing on a link with about 40% loss for a lifted rule still in force. Probes that no rule covered
  went missing as often. It now needs four rounds running in which those were answered.
- The first flood meant to force steering was spread over the world and moved no announcement. `shed.txt` now aims at one region.
