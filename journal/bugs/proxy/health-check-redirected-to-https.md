# An application that forces HTTPS always passed its health check

**Found by** reading, and shown by a model tester. The application redirects whatever lacks `X-Forwarded-Proto: https`, and answers 503 to the rest. It stays in use.

**Cause.** Clients' requests get that field, but the check does not, and a redirect passes.

**Fix.** While a service with TLS only draws redirects, trials between its checks carry the field. A 2xx or 5xx makes the checks keep it. A 4xx does not, until the path has once passed,
so a wrong `health_path` takes no such application out at the upgrade.

**Cost.** Where a check is always redirected, every second one is a trial, so a dead application is taken out up to a second later.

**Tests.** Both of `forces_https` in tests/faults/test_health_checks.py.
