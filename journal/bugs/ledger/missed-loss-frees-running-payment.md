# An export freed a payment whose end the asked gateway had missed

**Found by** a model tester. The gateway that the commands ask was cut off for 4 s, while another lost an outcome. An export from before that freed the key, and it ran twice.

**Cause.** A loss was told once, to those within reach, and no news was taken for an end long ago.

**Fix.** A loss is sent to every session, and again in each new one. While a run's own reports are not arriving, its requests are taken to have ended when anybody last heard it.
Gateways pass that time on for an hour after a run has ended.

**Cost.** After a gateway dies or a session begins, an earlier export may have to be made again.

**Test.** `test_an_export_frees_nothing_whose_end_the_asked_gateway_has_missed`.

The same tester found that the oldest of 1,024 remembered losses was dropped, and then seemed to have ended long ago. It now joins the next
(`test_an_export_frees_nothing_that_was_running_although_many_were_lost_after_it`).
