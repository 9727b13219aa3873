# A gateway asks for clients before its shards know that the application is healthy

**Found by** `KeysDownAPipelineAreClaimedEarly…`, which failed in 4 of 160 runs on busy cores. No key down the pipeline was claimed early.

**Wrong guesses.** A trial request among the application's receipts, and a share of the cap that was still too small. A print
in `claim_early` showed that demand fitted, and that the shard took the service for sick.

**Cause.** The supervisor had two tickers of 100 ms. One read the health checks and told the sites that there was room. The other,
which ran just before it, gave the shards their terms. So the shards heard of each change of health a whole tick after the sites.
A gateway starts with its applications barred, and the test's requests sometimes fell into that tick. Real clients that came
in it were sent on a detour by an origin that could serve them.

**Fix.** One ticker, which reads the checks, tells the shards and then tells the sites. The test then passed 315 of 315 runs.

**Test.** `Detours.AnOriginThatAsksForClientsAgainServesThemItself`, which failed 3 of 3 runs before the fix.
