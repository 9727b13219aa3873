# Three shipped scenarios break promise 5

**Open.** Found by the developers, with seed 731 at 1:2000 on 8 cores: `full-link` had 12 violations, `retries` 3 and `overwhelmed` 2. Those histories were not at hand, so the
runs below are new ones, on 6 busy cores. Every violation in them was a timeout without a reset. None was a late reset, a damaged answer or an event under 95%.

## `full-link`

The only site loses about 85% of packets for 103 s. Requests queue in their client, whose 80 s run from when a request was due: one was written with under 4 s left.

| Run | Hangs | Strict hangs | Reset | Timed out unheard | On time |
| --- | --- | --- | --- | --- | --- |
| As shipped | 2 | 2 | 0 | 112 | 15.3% |
| Again | 3 | 8 | 0 | 135 | 15.1% |
| Tried: a deadline of 20 s | 1 | 5 | 17 | 126 | 15.5% |
| Tried: 20 times the budget for probes and nudges | 2 | 1 | 0 | 132 | 14.6% |

We read the packets of the 21 that the reports list.

| Timeouts | What the packets show |
| --- | --- |
| 18 | The client was sending a lost segment again and again, mostly as fast as its timer allows: every 0.2 to 1 s. The longest stall was over 40 s, and many had just made progress |
| 2 | The first packet with the cookie arrived about 0.2 s before the timeout |
| 1 | After the flood, the client sent one segment every 17 s on a clear path, and each was acknowledged. That fits [its BBR](../../decisions/flows/ending-connections.md#what-remains) |

**Why no fix exists.** The 18 are [the conflict with survival](../../decisions/flows/survival-before-the-reset.md): other connections stood still as long, and then finished. The other three, and
those that had just made progress, are beyond any deadline.

**Wrong guess.** We suspected [the step from 20 to 60 s](../flows/reset-before-routes-settle.md). With 20 s the promise is still broken, and 17 connections are reset besides. The verdict changed
because [the judge now counts strict hangs](../../decisions/lab/what-the-judges-allow.md): 0.2.0 had 11 with static routes, and passed.

## `retries`

Its clients wait 4 s. There were 4 strict hangs, and 2 in a run with 1,000 rule changes a second. Each run reset over 3,200 connections in time.

| Timeouts | What the history shows |
| --- | --- |
| 3 | The application itself took 4.2 or 5.8 s. Two of these came before the first fault |
| 2 | The gateway lost power 1.7 and 3.1 s before the timeout. It counts as dead only after 3 s, so that its connections outlive a pause |
| 1 | Pipelined requests reached the application up to 1.4 s after the answer ahead of them, while an origin was down, and the waits added up |

**Why no fix exists.** In each, the client had sent just what one that waits 80 s sends, and all of it was acknowledged. A reset or a 504 within 4 s would end that one's payment too.
The judge stays as it is: the promise's words call these hangs.

## `overwhelmed`

**Not reproduced,** so its two violations are not traced. Seven runs kept promise 5: one as shipped, and six with 1,000 rule changes a second on seeds 731 to 734. In each, at least 99.7% of the
moved connections survived, and up to three clients timed out unheard. Its links stay full for up to 90 s, so the causes in `full-link` are the likely ones.

## Tests

Expected to fail: `test_a_stalled_client_is_reset_within_five_seconds`, `test_a_client_that_paces_its_upload_past_its_own_timeout_is_reset` and
`test_a_client_that_gives_up_before_the_application_answers_is_reset`. The last two also require that a patient client, which sends the same, gets its answer.
