# A rule on `Via` refused everybody

**Found by** a model tester. `header Via *` and `without Connection` refused every client, and rules on `X-Real-IP` never matched.

**Cause.** Rules saw the head after the gateway had rewritten it.

**Fix.** A request keeps the fields that the rewriting removed. To judge only what was sent would have broken stored rules on `X-Forwarded-Proto` or `Client-Cert-Subject`,
and let a client forge an `allow`. So a pattern in a rule that refuses matches either value, and in an `allow` only the one that is passed on.

**Cost.** Each head's fields are copied once.

**Tests.** `test_header_conditions_see_what_the_client_sent` and `test_what_the_gateway_says_of_a_client` in tests/faults/test_rule_evasion.py.
