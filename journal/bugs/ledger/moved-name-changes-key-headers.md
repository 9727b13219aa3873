# Retries ran again when a name left the default service for one with other key headers

**Found by** a model tester. A host name got its own service, which lacked the default service's `key_headers` or had them in another order. `init` and the reloads passed, and 10 of 10 retries were charged again.

**Cause.** `check_key_scopes` compares key headers only where a service needs `former_` lines, and a name that leaves the default needs none.

**Fix.** It is not fixed yet.

**Test.** `test_a_name_that_leaves_the_default_service_keeps_its_key_headers` in tests/faults/test_service_successors.py is expected to fail.
