# With sFlow every 20 s, a flood was seen 20 s late

**Found by** a model tester. A flood that began just after a sample was first seen after 21 s; with no sFlow, after 2 s.

**Cause.** Counters from before the flood said that nothing was discarded, and were believed for 25 s.

**Fix.** Counters clear a nearly full link only if they are of the last 3 s. Older ones count only when they show an overload.

**Cost.** With slow counters, a link between 90% and 100% full counts as overloaded, as it does with none.

**Test.** `LoadMeter.OnlyPromptCountersShowThatAFullLinkLosesNothing`.
