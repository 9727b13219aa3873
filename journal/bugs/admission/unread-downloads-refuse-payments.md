# A merchant's unread downloads got its payments refused

**Found by** a model tester, who checked [the bound on socket buffers](one-source-fills-socket-buffers.md).

**How it showed.** Once an address held too much in unread downloads, every request of it got `gateway_busy`, a payment too.

**Cause.** A request does not say how long its answer will be, so all were refused.

**Fix.** Each socket counts against the route of its last request. Such a source is refused the route that holds most, and its other routes only once they hold 16 MiB together.

**Cost.** A source that changes its route can hold that much more, and what it begins in one more sweep. A merchant with many unread downloads on each of two routes is still refused everything.

**Tests.** `test_a_source_with_unread_downloads_may_still_pay` and `UnreadAnswers.CostTheirSourceOnlyTheirRouteUntilItsOthersHoldMuchToo`.
`cannot_fill_the_kernel` showed the end of the refusals with a payment, which would now always pass, so it asks for the download.
