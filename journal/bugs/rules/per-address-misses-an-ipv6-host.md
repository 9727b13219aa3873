# `per address` did not limit an IPv6 host

**Found by** a model tester. A host that took a new address of its /64 for each request passed 60 of 60 at a limit of 5.

**Cause.** The limit went by all 128 bits.

**Fix.** It goes by the /64, as admission does.

**Test.** `test_a_limit_per_address_holds_one_ipv6_host` in tests/faults/test_rule_evasion.py.
