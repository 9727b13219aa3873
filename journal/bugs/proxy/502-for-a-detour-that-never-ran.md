# A request that was detoured to a dead host got 502, though it never ran

**Found by** a model tester. For 0.4 s after a gateway dies, the others still send it guests. Each got `outcome_unknown`.

**Cause.** A home cannot tell a dead host from a frozen one that will yet run the request.

**Fix.** With a key it need not. A host now says a word as soon as it has a guest. If none came, the home asks for a new ruling, and the ledger lets only one of the two attempts
run. Should that be refused, the client gets 502 as before, since the first host may still wake.

**Not fixed** without a key. The host would have to wait for the home's "go" before it sends anything. That adds a round trip between origins to every detour, within the same
1.5 s and just when origins are full, and the host can still die while the "go" is on its way. The 502 says no more than that the outcome is unknown, which is true.

**A try** had the home hold a request without a key until the host's word came. The test passed. But with 80 ms between origins, such a detour took 247 ms in place of 167. And a host of 0.2.0 says no word,
so in an upgrade a detour to one got 503 after 1.7 s, where it gets 200 today. It was not kept. Once 0.2.0 need not be served, it would narrow the window from 0.4 s to a round trip.

**Cost.** One more small message for each detour. Such a request waits up to 1.5 s longer.

**Tests.** The last four of `tests/faults/test_repeats.py`. That without a key is expected to fail.
