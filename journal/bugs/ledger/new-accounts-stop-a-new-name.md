# A change of `account_header` stopped the keyed requests of a new name

**Found by** a model tester. All of them got 503 for a retention, and no status said why.

**Cause.** The account in another service's scope had to be none, or equal to the present one.

**Fix.** The ledger gets the request's headers, and reads each scope's account from them. Only a certificate that was not asked for still causes a refusal. A service that lists its hosts then fails the reload, and `ledger status` names the refusal of a default service.

**Cost.** Each keyed request's headers are copied.

**Tests.** `test_a_recently_added_name_takes_keys_after_a_change_of_account_header`. `a_name_that_was_removed[own_accounts]` now expects a replay in place of 503.
