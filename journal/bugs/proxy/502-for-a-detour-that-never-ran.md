# A request that was detoured to a dead host got 502, though it never ran

**Found by** a model tester. For 0.4 s after a gateway dies, the others still send it guests. Each got `outcome_unknown`.

**Cause.** A home cannot tell a dead host from a frozen one that will yet run the request.

**Fix.** With a key it need not. A host now says a word as soon as it has a guest. If none came, the home asks for a new ruling, and the ledger lets only one of the two attempts
run. Should that be refused, the client gets 502 as before, since the first host may still wake.

**Fix for the rest.** A request without a key, one with a long body and a guest cannot be repeated so. The home now keeps such a request until the host's word has come.
If none comes, nothing has left, and the client gets 503. An earlier try of this was dropped for its delay, and because a host of 0.2.0 says no word. One of 0.4.0 does.

A host can still die in the round trip after its word. That looks like a death just after the request ran, so its 502 is true.

**Cost.** One more small message for each detour, and a repeated request waits up to 1.5 s longer. A request that is kept takes one more round trip between origins: the earlier try measured 247 ms in place of 167.
The host counts that wait toward the request's 1.5 s.

**Tests.** `never_ran` and `frozen_host` in tests/faults/test_repeats.py.
