# Beside an application at ::1, tokens with 0--1 were rewritten

**Found by** a model tester. `lot-0--1` became `lot-0--0`, and four such bytes come by chance in images.

**Cause.** `::1` was hidden like any private address, in every spelling.

**Fix.** It is never hidden. It tells an outsider nothing.

**Test.** `Hiding.TheLoopbackOfIpv6IsNoSecret`.
