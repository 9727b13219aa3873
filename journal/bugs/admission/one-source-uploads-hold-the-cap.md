# One address's slow uploads had others refused

**Found by** a model tester. One address kept 22 uploads going at 1,000 bytes a second. Others asked for 85 of a cap of 100, and 8% of them got 503.

**Cause.** An upload [keeps its permit](stuck-handlers-keep-permits.md) until its answer begins, and one source could have eight ninths of the uploads' quarter. Nobody is to be refused below 90% of the cap, which leaves only a tenth.

**Fix.** One source's [unfinished](finished-uploads-count-as-slow.md) uploads may hold that tenth, or four permits. Its further ones wait in a line of their own, so that quick uploads are only delayed. `partners` and `protected` are exempt.

**Turned down.** Acknowledgements do not show that an upload is being read, since the size of the server's buffer is unknown. To cut uploads when permits run short would leave their outcomes in doubt.

**Cost.** At a share of 100, a source's eleventh slow upload detours or gets 503, where its 24th did.

**Still open.** Several sources can hold the quarter. A tenth for all of them would refuse honest uploads at an idle origin.

**Tests.** `test_slow_uploads_leave_the_cap_to_others` and `Uploads.ABurstFromOneSourceWaitsAndHoldsUpNobodyElse`. `Uploads.SlowOnesFromSeveralSourcesLeaveTheCapToOthers` is expected to fail.
