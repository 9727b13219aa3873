# `//x/v1/tokens` passed a rule on `/v1/tokens`

**Found by** two model testers. Node's `URL` takes `x` for a host. Likewise `//public/v1/refunds` won an `allow` on `/public/*`, and so escaped every rule.

**Cause.** A path had one reading, in which leading slashes merge.

**Fix.** It has a set: with and without such a host, with `#` as an end or a letter, and with `%3B` as a letter or a parameter. Refusing needs any, and allowing all.
The testers suggested treating these like `..`. But then any rule on a path would have refused every merchant whose base URL ends in a slash.

**Tests.** `test_a_path_is_refused_in_any_reading` in tests/faults/test_rule_evasion.py, and `PathReadings.*`.
