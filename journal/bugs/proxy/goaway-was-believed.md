# A payment was sent again after a GOAWAY, and charged twice

**Found by** a model tester, from another project's bug report. Behind Node 20, 4 of 78 payments ran twice. Each client sent once and got 200.

**Cause.** nghttp2 goes on handing requests to the application while its GOAWAY is queued, and that GOAWAY calls them unprocessed. The gateway believed it.

**Fix.** A request whose head has left is never sent again, after `REFUSED_STREAM` either. [The decision](../../decisions/proxy/no-word-frees-a-sent-request.md) has the cost.

**Tests.** `NoEndingLetsARequestThatHasLeftBeSentAgain`, `HeldRequests`, and the fuzzer `http2_exchange_fuzz`, which now counts the heads that the application gets.

**A wrong guess.** The first runs lost one payment at nginx. The tests had slowed the link after the first connection measured its round trip, so its wait was too short. They now slow it first.
