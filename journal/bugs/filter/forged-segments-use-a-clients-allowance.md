# Forged segments used up a client's allowance

**Found by** a model that tried what operators of other scrubbers have reported.

**How it showed.** With segments forged on a client's ports at 75 times a lowered `packets_per_flow_per_s`, none of its requests was on time.

**Cause.** The filter charged the flow and its source for any segment with the flow's ports, whatever its numbers.

**Fix.** While a flow is [throttled](../../decisions/flows/throttles.md), the filter has a rough window for it. Segments outside have a meter of their own. All of 88 requests were then on time (one run).

**Test.** `Limits.ForgedSegmentsOutsideAFlowsWindowUseUpNothingOfIts`, `Verdicts.AWindowKeepsOutOnlyItsOwnFlowsFarSegments` and `Junk.OfAForgerStaysAtAnySiteAndCostsTheClientNothing`.

**Limits.** One random guess in 1,800 falls inside the window. A forger who can see the connection is not kept out.
