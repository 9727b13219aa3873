# One source could hold memory in unfinished heads, and behind gaps

**Found by** a model that read the budgets. Both were bounded only by the number of connections.

**Cause.** Only bodies were counted. And an idle socket was never measured, although segments behind a missing one lie there and wake nobody.

**Fix.** A head over 4 KiB counts as a body does, if the gateway must wait for its end or for its body. Each sweep also looks at 128 idle sockets, in turn.
What they hold counts against their source. If that source has too much, one that stays idle and full for 40 sweeps is reset, since no refusal would free it.

**Cost.** An entry in a table for each idle connection, and 128 system calls in each sweep.

**What is left.** A socket is looked at only once it has brought this process a request. An HTTP/2 head is counted only once it is whole.

**Tests.** `test_a_source_that_has_taken_its_memory_cannot_hold_more_in_unfinished_heads`, and `UnreadAnswers.WhatArrivesAtAnIdleSocketCountsAgainstItsSource`.
