# A sick application counts as healthy behind a wildcard certificate

**Found by** the developers, [by design](certificates-and-health.md). It is open. An application that answers 503 under its own name, and 400 under any other, is never taken out.

**Cause.** A wildcard gives the check no name to try, and until one passes, 400, 403 and 421 count as healthy. `health_host` avoids it.

**Not tried.** Counting them as sick would take out every such application. An invented name below the wildcard helps only where all such names are served,
and may draw a 404 that looks like sickness. A `Host` taken from clients' requests would let a stranger choose what is checked: a tenant's name that passes once and then gives 503 would take out every origin.

**Test.** `test_a_sick_application_behind_a_wildcard_certificate_is_taken_out`, expected to fail.
