# An unread body ran as further requests, past the rules, the ledger and the cap

**Found by** a model tester. A GET's body held two requests with forged headers. Python's `http.server` ran 7 to 10 of 10.

**Cause.** The gateway did not reuse such a connection, but decided so only at the response, and never told the server.

**Fix.** It decides before sending. A body with a request line goes with `Connection: close`, unless its server has passed [the trial](../../decisions/proxy/trial-of-unread-bodies.md) and the method is not GET or HEAD.
Every upload to `http.server` does too. That server ignores the header if its handler says `keep-alive`, so once it has been seen to, such bodies get 400.

**What failed before.** An earlier try sent the header wherever the connection would not be reused. Jetty then answered without chunks, so a cut response was stored as whole, and Node dropped bodies that it had accepted early.
So the search is narrow: quoted lines in logs and JSON do not match. It also runs at most once a request, before sending or before reuse.

**Still open.** The first such body to reach a handler that says `keep-alive` runs if the worker has not seen that habit. So can a request behind the first 256 KiB, if the handler stops reading just there and the server is not known.
A body with a request line, to Jetty or Node before their trial, meets the two faults above.

**Tests.** `unread_body_is_not_run`, `AServerIsToldToCloseOnly` and `AServerThatWouldNotClose`.
