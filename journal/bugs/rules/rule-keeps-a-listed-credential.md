# A rule kept the value of a header in `credential_headers`

**Found by** a model tester. With `credential_headers = ["X-Merchant"]`, a rule took a pattern for that header, and a backup had it in clear text. The same rule on `X-API-Key` is refused.

**Cause.** `may_hold_credential` (`src/rules/request_match.cpp`) goes by the words in the header's name, and not by `mesh.toml`.

**Fix.** The leader refuses a new rule with a pattern for any service's `credential_headers`. Stored rules still match, and can be removed or restored.

**Test.** `test_no_rule_keeps_the_value_of_a_header_that_is_listed_as_a_credential` in `tests/faults/test_operators_edits.py`.
