# A name that only redirects hid a dead application

**Found by** a model tester, by reading. The certificate's first name is one that nginx redirects by itself. The health check kept that name, and passed while the real one gave 502.

**Cause.** A 3xx ended the search for a `Host`, as a 2xx does.

**Fix.** While the name in use redirects, every other check tries one of the others, and a 2xx makes it the name in use. Any other answer to such a try counts for nothing, since some applications do redirect their check, and
a name that the server does not know may give 503. The bare address is not tried, since a default site may always give 200.

**Limit.** An application that is dead from the gateway's start is still hidden, until it has once given a 2xx. `health_host` avoids all guessing.

**Tests.** `test_a_name_that_only_redirects_does_not_hide_a_sick_application` and its neighbour.
