# Payments on a long detour were refused as over an idle cap

**Found by** a model tester. At a round trip of 0.25 s between origins, six of eight HTTP/2 payments got 503 `over_cap`.

**Cause.** The home took a detour that was confirmed after 0.6 s for one that had waited for room. [An earlier fix](distance-is-taken-for-a-full-cap.md) had only moved that bound.

**Fix.** The host says whether the request waited for its permit, in a new field of the pipe's frames. The home no longer guesses. A host of 0.5.0 never says so, and streams behind it wait for as long as their line moves.

**Test.** `claim_of_a_distant_host`.
