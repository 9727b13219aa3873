# A payment that ran before a declining status ran again

**Found by** reading, and shown by an application that charges and then answers 408.

**Cause.** Nine statuses freed the key by default. Each was weighed again: does anything ordinary send it after the handler has begun?

| Status | Who sends it | Now |
| --- | --- | --- |
| 408 | By the standard, a server that did not get the whole request. In practice also timeout middleware, whose handler goes on | Stored. If the request did not arrive whole the gateway knows that itself, and frees the key as for any 4xx |
| 401, 407, 421, 425 | Their definitions say that the request was not applied, and SDKs retry 401 with a new token | Frees |
| 307, 308 | They ask for the same request at another place, which would get 422 otherwise | Frees |
| 429, 503 with `Retry-After` | Limiters and maintenance pages ahead of the handler. They invite the retry, and SDKs send it unchanged | Frees |

**What cannot be fixed.** An application that charges and then says 429 sends the very bytes of one that did not charge. Storing them fails every payment that
meets a limiter, for a whole retention; freeing charges this one twice. The brief's promise is about requests that a client saw acknowledged, and these statuses tell
it the opposite. An operator who cannot trust them sets `declining_statuses = []`.

**Cost.** A 408 to a whole request is replayed until it is resolved. Listing 408 brings the old way back.

**Tests.** `test_a_payment_that_ran_before_a_declining_status_does_not_run_again`. `test_a_payment_that_ran_before_a_429_does_not_run_again` is expected to fail.
