# After an upgrade, init refused the very change that the changelog asks for

**Found by** a model tester, before release. With `max_in_flight` below the number of gateways under 0.2.0, `init` failed whatever the new file said.

**Cause.** `init` compares a description with its record of the last, and read that record under today's limits.

**Fix.** A record is excused from the rules that some release did not have (`fail_unless_record`).

**Test.** `ProvisionTest.WhatAnEarlierReleaseAcceptedCanBeMended`.
