# Clients that resolved a `Location` otherwise than libcurl got 422

**Found by** a model tester, who sent 62 forms of `Location` to four clients. Release 0.2.0 served them.

**Cause.** Node and requests take `%2e%2e` for `..`. Node also takes a backslash for a slash, and replaces a byte that is not UTF-8. And a redirect from `/pay?` to `/pay` was taken to change nothing.

**Fix.** A stored redirect has that second reading too, unless it is the request's own target. A bare `?` is part of a target's spelling.

**Not taken.** Letting any other target follow. A retry with a new timestamp in its query would run.

**Cost.** One more resolution for each stored redirect.

**Tests.** `common_clients_resolve` in tests/faults/test_redirect_chains.py, and `Redirects.*`, whose new cases are what Node 20 sent.
