# Large br responses that were fetched together were cut

**Found by** a model tester. Of 70 clean reports, 48 failed.

**Cause.** `br` and `zstd` were withdrawn only while memory was short. Requests that came together all found it free, and their decoders' windows then grew to megabytes each.

**Fix.** While hiding is on, an application is never offered those two for a client that accepts gzip, whose window has 32 KiB.

**Not taken.** Reserving a window for each request that offers br. That is every browser's request, and 16 MiB each would leave room for very few.

**Cost.** Such clients get gzip, which is usually somewhat larger. A client that accepts only br or zstd can still meet the old limit.

A model reviewer found that the first fix wrote the whole list into each of several `Accept-Encoding` lines, and forgot `identity;q=0`. Now one line is left, which keeps that refusal.

**Tests.** `test_reports_that_are_fetched_together_all_arrive`, whose case `only_br` is the open bug, `Relays.WithdrawingBr*` and `Differential.OnlyTheListedChangesAreMade`.
