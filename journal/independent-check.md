# An independent check of the promises

The lab's judge grew up beside the product and could share its blind spots. So a model that had read only the requirements
and the docs wrote a second client, application and judge, in [tests/independent](../tests/independent). It uses the lab
as the world, and none of its checks.

## What was run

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

## What it found

The schedules found no violation on that commit. Single `curl` requests to an application with
22 odd answers found these on 44a8a91:

| Finding | Now |
| --- | --- |
| A request with `Connection: Idempotency-Key` lost its key before the ledger saw it, so its repeat ran a second time | 400 `bad_key` |
| An error page in UTF-16 showed the application's address | Replaced, and the schedules ask for one |
| The README promised hidden addresses without exception, but the body of a 2xx answer passes untouched | Still so, and the README's limits say it |

Two more things were seen, which break none of the five promises:

- On 6112c99, in a run that killed gateways, 10 of the 15 keys left at `key_outcome_lost` had never reached an application.
  [ledger.md](../docs/ledger.md#limits) allows that, and each needs an operator.
- On 44a8a91, the slowest of 5,540 `ledger_unavailable` answers took 5.1 s from the client's sending, where ledger.md says 4 s.
  That includes the path and any upload, which the record cannot separate.

## A repeat on 250fef1

The same seven schedules gave 98,719 acknowledged requests, 161,856 SYNs owed a drop, a busiest second of 120 and 1,420,156
scanned packets, with no violation of the first four promises. Survival was 3,104 of 3,115 cases, and at least 95% in each event.

The judge did report two hangs, in `sites.txt`: two clients waited 80 s and got neither an answer nor a reset. Each had sent
just after its site lost power. Probes show that their networks then had no service three times, for 6 to 17 s: that outage,
the kill of every site, and a spell with no route. TCP's doubling waits fit those gaps. The lab saw one retransmission find
no route at 49 s, and the other client's request arrived, once, at 81 s. The remaining retransmissions were not recorded, so
the cause is inferred. If it is right, [promises.md](../docs/promises.md#5-connections-survive) counts these as lost but not
as hangs. This judge is stricter and was left so, which means that `sites.txt` can fail in this way.

## Where the judge was wrong

- It first reported a stale site: for a second after a partition healed, a site passed SYNs by rules 15 s old. The neighbours'
  record showed that it had withdrawn, and it announced only after catching up. The promise covers announcing sites, so the
  judge now counts such probes apart. There were 14 then, and 1 in the run above. A blocked source can therefore get through
  a withdrawn site until its route moves.
- It took four probes missing on a link with about 40% loss for a lifted rule still in force. Probes that no rule covered
  went missing as often. It now needs four rounds running in which those were answered.
- The first flood meant to force steering was spread over the world and moved no announcement. `shed.txt` now aims at one region.
