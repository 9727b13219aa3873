# The guard for live clients did not know the length of a full segment

**Found by** a model that tried what operators of other scrubbers have reported.

**How it showed.** `drop 0.0.0.0/0 length 1300-1390` needed no `--force`, and none of 40 payments of 2 KB was answered.

**Cause.** The guard tried packets of 1,400 and 1,500 bytes. The MSS that sites announce makes every full segment 1,380.

**Fix.** It tries that length, which a `static_assert` ties to the tunnel's. It also lacked FINs, IPv6's SYNs and bare ACKs, and the full segments of a 1,280-byte path.

**Test.** `BookTest.TheGuardKnowsTheLengthsOfFullSegmentsAndOfBothFamilies`.

**Still open.** The packets are invented, so a rule on the exact length of a service's usual request passes.
