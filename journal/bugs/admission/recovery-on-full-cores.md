# After an outage, full cores leave the cap unused and make refusals late (open)

**Found by** the lab, in `controller-lost` and `rule-failures`. All runs here have seed 731, at 1:2000, on six cores that they shared with other work. None exceeded a cap.

| Run | Violations of promise 3 |
| --- | --- |
| `controller-lost` | 9 spans with the cap unused, 81 late refusals. Invalid |
| The same, with [the ticket's fix](../proxy/ticket-holds-up-the-first-answer.md) | 5 spans at 78 to 91%, 69 late refusals, 1 late receipt, 2 needless refusals. Also 40 late resets, which break promise 5 |
| `rule-failures` | 3 spans at 91 to 94.5%, 5 refusals after 2.0 to 2.2 s. Invalid, and promises 2 and 5 broke too |
| The same, with that fix | 1 span at 92.6%, 1 refusal after 2.07 s |
| Both with 8 sites and 2,000 rule changes a second, which leaves CPU | 6 and 4 refusals after 6 to 12 s, which were the ticket's |
| The same, with that fix | None |

**Cause.** Clients that return after an outage ask for two to five times the caps, and 60 sites fill the cores. That the violations go with the load is measured. What follows is by reading, and from the receipts.

- A permit is held from its grant until a second after its confirmation, so every wait for a core in between is lost to the cap. Only counting from the grant would win it back, and then a late request could exceed the cap.
- The door keeps a backlog of about five requests at a gateway with 30 permits, and it ran dry in one span. A deeper one gives [more newcomers 503](newcomers-refused-after-the-handshake.md).
- A request may stay 1.5 s at its gateway, which cannot see the time that it spent at a site. A shorter stay would refuse more bursts that fit, and a starved site can use up any margin.

No fix was tried for these. The two needless refusals and the late resets were not traced.

**Tests.** `test_a_refusal_is_in_time_though_its_site_was_starved_for_a_moment` and `test_a_slow_server_that_says_100_uses_95_percent_of_its_cap` are expected to fail.

## Why `faults-smallest` scores less than on 0.2.0

It had 66.1% on time on 0.2.0, in one run, and now has 49.6 to 56.4%, in four. After its power cut a site announced 5.5 s after its start on 0.2.0, and now takes 13.6 s, in a score of 64 s.
The store now [resumes from one disk](../../decisions/store/store-epochs.md), and leads only once another controller has copied it. That cost is kept.
