# How an application says that a request did not run

**Problem.** A 429 freed its key. A handler that charges, and then passes on the 429 of another service, charged again at each retry (`before_a_429`).
A 503 was stored, so a payment that met a maintenance page failed for a whole retention (`met_a_503`). A status does not say whether the handler had begun.

| Option | Result |
| --- | --- |
| Keep freeing, since no client saw the charge acknowledged | [The earlier choice](../../bugs/ledger/declining-statuses.md), and a wrong one: the customer pays twice all the same |
| Guess from the delay, `Retry-After` or an unread body | [None is safe](what-the-ledger-cannot-know.md) |
| Store it, and leave the rest to `declining_statuses` | One service has both kinds of 429, and a list cannot tell them apart |
| Store it, and let whoever refuses say so in `Seawall-Not-Run` | Chosen. It works with any status and needs no setting |

The prototype took the header's presence for a yes, so `Seawall-Not-Run: false` freed the key. Now every value must be true. The header reaches the client, which learns that a retry is safe.
It is removed from requests, since a model tester had an application that echoes headers run a key twice.
401, 407, 421 and 425 still free a key, since their definitions say that the request was not processed, and SDKs retry a 401 with a new token.

**Cost.** Behind a limiter that does not send the header, every retry gets the stored 429. Nothing runs twice, but the payment fails, so `seawall status` reports such replays and names the header.
It does not make `status --wait` fail, or one client could hold up a deployment.

**Tests.** `before_a_429`, `met_a_503` and test_declined.py, which runs the example limiter in nginx. In gateway_tests, `Keys.*Header*`, and the SDKs on the default settings.
