# An idle origin refused a merchant's documents

**Found by** a model tester, in the fix for [one address's slow uploads](one-source-uploads-hold-the-cap.md). One address sent 15 documents of 300 KB at full speed, and the
application took 3 s for each. At a cap of 100, with nobody else asking, five got 503 `gateway_busy`. Before that fix all were served.

**Cause.** An upload counted against its source until its answer had ended, though its body had long arrived.

**Fix.** A worker tells the main process when it has passed on the end of a long body. The upload then leaves its source's tenth, since a small request to the same handler would hold
its permit as long. It still counts towards the quarter that all uploads share.

**What remains.** Eleven uploads from one address that are all slow on the line are still one too many at a share of 100. `partners` are exempt.

**Tests.** `test_an_idle_origin_takes_many_documents_from_one_address_and_works_on_them_together` and `Uploads.OnlyUnfinishedOnesCountAgainstTheirSource`.
