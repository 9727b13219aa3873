# A payment that ran before a declining status ran again

**Superseded in part:** [a 429 is now stored, and a header frees a key](../../decisions/ledger/saying-not-run.md).

**Found by** reading, and shown by an application that charges and then answers 307, 408 or 503.

**Cause.** Nine statuses freed the key by default. Each was weighed again: does anything ordinary send it after the handler has begun?

| Status | Who sends it | Now |
| --- | --- | --- |
| 408 | By the standard, a server that did not get the whole request. In practice also timeout middleware, whose handler goes on | Stored. If the request did not arrive whole the gateway knows that itself, and frees the key as for any 4xx |
| 307, 308 | Routers ahead of the handler, but also a handler that redirects to a receipt with its framework's default status | Stored, and the request that follows is claimed under a key derived from the first |
| 503 with `Retry-After` | Maintenance modes, but also a proxy's error page for an application that timed out or died | Stored |
| 401, 407, 421, 425 | Their definitions say that the request was not applied, and SDKs retry 401 with a new token | Frees |
| 429 | Limiters ahead of the handler. It invites the retry, and SDKs send it unchanged | Frees |

**A first thought for redirects** was to let the request that follows set the stored redirect aside. If that request is then refused, the key is free and the first runs again.
With a key for each step nothing is ever freed, and a client that starts over gets every answer again, where it used to get 422.

**What cannot be fixed.** An application that charges and then says 429 sends the very bytes of one that did not charge. Storing them fails every payment that
meets a limiter, for a whole retention; freeing charges this one twice. The brief's promise is about requests that a client saw acknowledged, and these statuses tell
it the opposite. An operator who cannot trust them sets `declining_statuses = []`.

**Two promises conflict.** One is that a payment runs once. The other was that an unmodified SDK succeeds after a 503 with `Retry-After`, or after a token refresh.
A maintenance page and a proxy's error page for a charge that timed out are the same bytes, and so are a router's redirect and a handler's. The retry must run in one case and must not in the other.
Unlike 429, ordinary software sends these after a charge, so the brief's promise wins. Under the defaults a payment that meets such a 503 fails until it is resolved, and so does one whose
client starts again with a new token behind a redirect: that redirect may not run again, nor be shown to other credentials.

At first any other request was taken for the follower. That was [a bug of its own](changed-retry-follows-a-redirect.md).

**Cost.** A 408 or 503 that did come instead of the work is replayed until it is resolved. Listing it brings the old way back, as the independent check and the SDKs' test now do for their applications.
A request that follows a redirect takes up to two more round trips for each step, and gets 422 at a gateway of 0.2.0. A redirect to the very same URL is replayed in a loop.

**Tests.** `before_a_declining_status`, `chain_of_redirects`, `followed_a_redirect`, `redirect_that_left_it_unread`. Expected to fail: `before_a_429`, `met_a_503`, `token_behind_a_redirect`. tests/faults/test_look_alikes.py plays the opposite history of each.
