# One connection could fill an origin's line

**Found by** a model that tried what operators of other scrubbers have reported.

**How it showed.** A client made one request, and then repeated old segments at 100 Mbit/s. The origin's 30 Mbit/s line stayed full, and the gateway received 30 MB in six seconds.

**Cause.** Sites forward by addresses and ports. The gateway discarded the segments and told nobody.

**Fix.** The gateway meters useless segments, and has the site [throttle the flow](../../decisions/flows/throttles.md). The same run then brought the gateway 0.57 MB, with all of 120 payments on time (one run).

**Test.** `Junk` in `tests/flows/junk_test.cpp`.

**Still open.** Each connection gets about 160 KiB through before its throttle, and 8 KiB a second after it, so very many connections can still fill a line.
