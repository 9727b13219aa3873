# An application that forces HTTPS always passes its health check

**Open.** Found by reading, and shown by a model tester. The application redirects whatever lacks `X-Forwarded-Proto: https`, and answers 503 to the rest. It stays in use.

**Cause.** Clients' requests get that field, but the check does not, and a redirect passes.

**Not tried.** Sending the field. The check would then reach a path that it never has, and a wrong `health_path` would take every such application out at the upgrade.

**Test.** `test_a_sick_application_that_forces_https_is_taken_out` is expected to fail.
