# A sick application counts as healthy behind a wildcard certificate

**Found by** the developers, [by design](../../decisions/tls/certificates-and-health.md). An application that answers 503 under its own name, and 400 under any other, was never taken out.

**Cause.** A wildcard gives the check no name to try, and until one passes, 400, 403 and 421 count as healthy. Counting them as sick would take out every such application. `health_host` avoids it.

**Fixed** for an application that serves `www` below the wildcard, as one does that serves all those names. Once every other name has drawn an objection, that one is tried. Only a 2xx counts, and makes it the check's name, also across a reload.
It is not tried sooner, since `www` may be a static site that passes whatever ails the application. Until it passes, every second or later check tells nothing, so a server that begins to answer 502 is taken out up to a second later.

**Open** for one that serves only names which the gateway was never given. Only a client's `Host` shows them. But "this name gives 503, and the address 400" is also what a healthy application shows when a stranger asks for a shop
that is closed, and acting on it would let him take out every origin. Learning only names that have passed is no safer: a tenant can open his shop and then close it.

The two tests prove this. Their applications differ only under `open.shop.example`, a name that no client has yet sent, and that the gateway cannot guess. So it sees the same responses in both, and must treat them alike.
To wait longer than the twin watches would pass both tests, and still let the stranger take the application out.

**Tests.** In tests/faults/test_health_checks.py: `all_names_of_a_wildcard`. `wildcard_certificate` is expected to fail, and `closed_shop` plays its twin.
