# Survival before the reset

[The deadline](stall-deadline.md) was 4.1 s, or 20 s after a move, with a third rule for uploads that trickle. It reset healthy connections: one whose
own network paused for 4 s, downloads that shared a slow line, and one segment in 8 at 85% loss.

**Both cannot hold.** Five seconds into a stall, a path that will recover in the sixth has shown a gateway the same packets as one that never will. A reset
by then ends both. The brief asks that 95% survive and that the rest be reset, and names no time. The 5 s were our own.

**Now** there is one deadline, of [60 s](../../bugs/flows/reset-before-routes-settle.md). Any new byte is progress, so the rule for trickles is gone, and so is the record of
who has moved. Clients that may not be there keep 4.1 s: bare handshakes, closed flows in a full table, and the older of two claims.

**Cost.** A client that gives up within 60 s of its last progress gets no reset. The lab's judge is unchanged and calls that a hang from 5 s on, so runs
with full links and impatient clients report more of them. A hopeless connection holds its socket fifteen times as long.

**Passed over.** The short deadline only while a link is full would keep the judge content. It would also reset the most connections just when the brief wants them kept.

**Tests.** `test_an_upload_outlives_a_pause_of_the_clients_own_network` and `test_downloads_that_share_a_slow_line_are_not_reset`. Expected to fail:
`test_a_stalled_client_is_reset_within_five_seconds`. The `Standstills` tests pin the new deadline as closely as they did the old.

## What is left in the lab

[The shipped scenarios](../../bugs/lab/timeouts-in-three-scenarios.md) were traced later. These runs had a deadline of 20 s.
`moves` with `--policy static --seed 43 --scale 4000` and 15 sites kept all 765 moved connections, with no hang by either count. With requests of 30 KB, on three cores that were
short of CPU, 709 of 759 survived. That run had one late reset, which was this deadline, and 63 timeouts. Of those:

| Timeouts | What the packets show |
| --- | --- |
| 52 | A new segment had arrived in the last 5 s. Many came evenly, one in a second or two, on a path that had stopped losing any |
| 2 | The same, with retransmissions 5.6 and 8.5 s apart, each of which filled a gap |
| 8 | The last new segment was 5 to 16 s old, so the deadline had not passed |
| 1 | Nothing had been acknowledged, and the client sent nothing in its last 20 s |

So none stood still for 20 s within a gateway's sight. The even spacing, with short timers and no loss, fits [the client's BBR](ending-connections.md), which keeps the rate
of the flood's worst moment. Only a reset of uploads that are making progress would end these, and that loses the slow ones that finish.
`test_a_client_that_paces_its_upload_past_its_own_timeout_is_reset` plays both: two clients send the same segments at the same times, and only their timeouts differ, which no packet shows.
