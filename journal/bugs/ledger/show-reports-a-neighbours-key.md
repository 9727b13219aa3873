# `ledger show` called a payment answered that never ran

**Found by** a model tester, before any release had it. Two services listed one host on two ports. The command reported the other's key, or asked for `--former-account`.

**Cause.** Without `--host` it searched every other scope, even one that no retry would.

**Fix.** It skips a scope that can hold none of the service's hosts.

**Cost.** None.

**Tests.** `test_show_leaves_out_the_keys_of_a_service_on_another_port`.
