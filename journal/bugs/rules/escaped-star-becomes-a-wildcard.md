# An escaped star became a wildcard

**Found by** a model tester. `path /a%2Ab` was stored as `/a*b`, which matches far more.

**Cause.** A pattern is decoded like a request's path, before its stars are read.

**Fix.** Such a rule is refused. A literal star would need a new spelling, which gateways of 0.4.0 would read as a wildcard. Stored rules are unchanged.

**Test.** The list of bad rules in `tests/rules/request_test.cpp`.
